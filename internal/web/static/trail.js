// What this tab has seen of each station lately, so that a station's charts open with a past.

import { metered } from "./api.js";

/** @typedef {import("./api.js").StationStatus} StationStatus */

/** The charts reach this far back. */
const KEEP_S = 120;
/** A longer silence is drawn as a gap. */
const GAP_S = 5;

const MEASURES = /** @type {const} */ (["estimate_mbps", "committed_mbps", "granted_mbps", "delivered_mbps", "queue_ms"]);

/** @type {Map<string, {at: number, values: (number | null)[]}[]>} */
const trails = new Map();

/** @param {StationStatus[]} stations */
export function remember(stations) {
  const now = Date.now() / 1000;
  for (const station of stations) {
    const trail = (trails.get(station.name) ?? []).filter(({ at }) => at > now - KEEP_S && at < now);
    const last = trail.at(-1)?.at ?? now;
    if (now - last > GAP_S) trail.push({ at: (last + now) / 2, values: MEASURES.map(() => null) });
    trail.push({ at: now, values: MEASURES.map((measure) => (measure === "delivered_mbps" && !metered(station) ? null : station[measure])) });
    trails.set(station.name, trail);
  }
}

/**
 * @param {string} station
 * @param {(typeof MEASURES)[number][]} measures
 * @returns {uPlot.AlignedData}
 */
export function recall(station, measures) {
  const trail = trails.get(station) ?? [];
  return [trail.map(({ at }) => at), ...measures.map((measure) => trail.map(({ values }) => values[MEASURES.indexOf(measure)]))];
}
