package score

import (
	"math"
	"time"
)

// Summary is summary.json, whose keys docs/scenarios.md explains. A figure with nothing to measure is nil.
type Summary struct {
	Scenario   string           `json:"scenario"`
	Seed       uint64           `json:"seed"`
	Policy     string           `json:"policy"`
	Mode       string           `json:"mode"`
	Stations   int              `json:"stations"`
	Cameras    int              `json:"cameras"`
	Violations map[string]int64 `json:"violations"`
	Checked    map[string]int64 `json:"checked"`

	AccuracyLostPct     *float64 `json:"accuracy_lost_pct"`
	WorstStationLostPct *float64 `json:"worst_station_lost_pct"`
	Worst5sLostPct      *float64 `json:"worst_5s_lost_pct"`
	LostByCausePct      Causes   `json:"lost_by_cause_pct"`
	FramesWastedPct     *float64 `json:"frames_wasted_pct"`
	OverflowPackets     int64    `json:"overflow_packets"`
	DarkMs              struct {
		P999 *float64 `json:"p999"`
		Max  *float64 `json:"max"`
	} `json:"dark_ms"`
	QueueMs struct {
		P99  *float64 `json:"p99"`
		Peak *float64 `json:"peak"`
	} `json:"queue_ms"`
	LongestOverMs         *float64 `json:"longest_over_ms"`
	LongestUnderMs        *float64 `json:"longest_under_ms"`
	CommittedOverPct      *float64 `json:"committed_over_pct"`
	ReversalsPerCameraMin *float64 `json:"reversals_per_camera_min"`
	Incident              struct {
		Requests int  `json:"requests"`
		Granted  int  `json:"granted"`
		Refused  int  `json:"refused"`
		AnswerMs Tail `json:"answer_ms"`
		RampMs   Tail `json:"ramp_ms"`
	} `json:"incident"`
	LapseMs struct {
		Max *float64 `json:"max"`
	} `json:"lapse_ms"`
	UnleasedCameraS      *float64 `json:"unleased_camera_s"`
	PausedCameraS        float64  `json:"paused_camera_s"`
	NeedlessPauseCameraS float64  `json:"needless_pause_camera_s"`

	ControllerCores  *float64 `json:"controller_cores"`
	ControllerRSSMB  *float64 `json:"controller_rss_mb"`
	ControlUplinkPct *float64 `json:"control_uplink_pct"`
	HarnessLagMs     struct {
		P99 *float64 `json:"p99"`
	} `json:"harness_lag_ms"`
	TimingsUnreliable bool `json:"timings_unreliable"`

	ByStation []StationSummary `json:"by_station"`
}

// Causes splits the accuracy lost. The parts sum to the whole.
type Causes struct {
	Control    *float64 `json:"control_bytes"`
	Idle       *float64 `json:"idle_capacity"` // negative when cameras encode more than the link carries
	Waiting    *float64 `json:"waiting_for_leases"`
	Allocation *float64 `json:"curves_and_allocation"`
	Frames     *float64 `json:"late_and_lost_frames"`
}

// Tail is the slow end of some times.
type Tail struct {
	P99 *float64 `json:"p99"`
	Max *float64 `json:"max"`
}

// StationSummary is one station's part of a Summary.
type StationSummary struct {
	Name            string   `json:"name"`
	Cameras         int      `json:"cameras"`
	AccuracyLostPct *float64 `json:"accuracy_lost_pct"`
	LostByCausePct  Causes   `json:"lost_by_cause_pct"`
	QueuePeakMs     *float64 `json:"queue_peak_ms"`
	OverflowPackets int64    `json:"overflow_packets"`
}

func (a *account) causes() Causes {
	return Causes{
		Control:    percent(a.oracle-a.afterControl, a.oracle),
		Idle:       percent(a.afterControl-a.afterIdle, a.oracle),
		Waiting:    percent(a.afterIdle-a.afterWaiting, a.oracle),
		Allocation: percent(a.afterWaiting-a.encoded, a.oracle),
		Frames:     percent(a.encoded-a.earned, a.oracle),
	}
}

func (h *Histogram) tail() Tail { return Tail{P99: h.millis(0.99), Max: h.millis(1)} }

func (h *Histogram) millis(quantile float64) *float64 {
	if d, ok := h.Quantile(quantile); ok {
		return millis(d)
	}
	return nil
}

// figure rounds away digits that mean nothing.
func figure(value float64) *float64 { return new(math.Round(value*1e4) / 1e4) }

func millis(d time.Duration) *float64 { return figure(float64(d) / float64(time.Millisecond)) }

func percent(part, whole float64) *float64 {
	if whole < 1e-9 { // the oracle's running sums may leave a trace of rounding
		return nil
	}
	return figure(100 * part / whole)
}

func greater(a, b *float64) *float64 {
	if a == nil || b != nil && *b > *a {
		return b
	}
	return a
}

// OrZero is a figure, or 0 if there was nothing to measure.
func OrZero(value *float64) float64 {
	if value == nil {
		return 0
	}
	return *value
}
