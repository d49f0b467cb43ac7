// Charts, for the dashboard and for the simulator's reports.
"use strict";

/** A live chart spans at least this long, so that its first few points do not fill it. */
const LEAST_SPAN_S = 30;

/**
 * @typedef {object} Line
 * @property {string} label
 * @property {string} colour the name of a colour in style.css
 * @property {"dashed" | "area" | "dot" | ""} [look]
 */

/**
 * @typedef {object} ChartPlan
 * @property {"clock" | "seconds" | "Mbps"} x what the horizontal axis shows
 * @property {string} unit
 * @property {Line[]} lines
 * @property {number} height
 * @property {number} [reach] the vertical axis goes at least this high
 * @property {number} [shadeUntil] greys out the start
 * @property {{at: number, label: string}[]} [marks]
 */

/**
 * Resolves a colour of the style sheet, since a canvas cannot read CSS variables.
 * @param {string} name
 * @param {number} [opacity]
 * @returns {string}
 */
function colour(name, opacity = 1) {
  const probe = document.body.appendChild(document.createElement("span"));
  probe.style.color = `color-mix(in srgb, var(--${name}) ${opacity * 100}%, transparent)`;
  const resolved = getComputedStyle(probe).color;
  probe.remove();
  return resolved;
}

/**
 * Writes a number with about three significant digits.
 * @param {number} value
 * @returns {string}
 */
function figure(value) {
  const digits = Math.abs(value) >= 100 ? 0 : Math.abs(value) >= 10 ? 1 : 2;
  return value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
}

/**
 * @param {ChartPlan["x"]} kind
 * @param {number} x
 * @returns {string}
 */
function xLabel(kind, x) {
  if (kind === "clock") return new Date(x * 1000).toLocaleTimeString("en-GB");
  return `${Number(x.toFixed(2))} ${kind === "seconds" ? "s" : kind}`;
}

/**
 * @param {Line} line
 * @param {ChartPlan} plan
 * @returns {uPlot.Series}
 */
function seriesFor(line, { x, unit }) {
  const live = x === "clock"; // its legend shows the latest values while the pointer is elsewhere
  return {
    label: line.label,
    stroke: colour(line.colour),
    width: line.look === "area" ? 1 : 1.6,
    dash: line.look === "dashed" ? [6, 4] : undefined,
    fill: line.look === "area" ? colour(line.colour, 0.12) : undefined,
    points: { show: line.look === "dot", size: 9, fill: colour(line.colour) },
    value: (plot, value, series, index) => {
      const values = plot.data[series] ?? [];
      const shown = index == null && live ? values[values.length - 1] : value;
      return shown == null ? "" : `${figure(shown)} ${unit}`;
    },
  };
}

/**
 * Returns what draws a plan's shade and marks behind its lines.
 * @param {ChartPlan} plan
 * @returns {(plot: uPlot) => void}
 */
function backdrop(plan) {
  const [shade, ink] = [colour("soft", 0.1), colour("soft")];
  return (plot) => {
    const { ctx, bbox } = plot;
    ctx.save();
    ctx.beginPath();
    ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
    ctx.clip();
    ctx.fillStyle = shade;
    if (plan.shadeUntil) ctx.fillRect(0, bbox.top, plot.valToPos(plan.shadeUntil, "x", true), bbox.height);
    ctx.fillStyle = ink;
    ctx.font = `${11 * devicePixelRatio}px sans-serif`;
    ctx.textAlign = "left";
    ctx.textBaseline = "top";
    (plan.marks ?? []).forEach((mark, i) => {
      const x = plot.valToPos(mark.at, "x", true);
      ctx.fillRect(x, bbox.top, 1, bbox.height);
      ctx.fillText(mark.label, x + 4, bbox.top + (i % 2) * 12 * devicePixelRatio);
    });
    ctx.restore();
  };
}

/**
 * Draws a chart that keeps to the width of its parent. Destroy it before dropping the parent.
 * @param {HTMLElement} parent
 * @param {ChartPlan} plan
 * @param {uPlot.AlignedData} data the horizontal values, then each line's
 * @returns {uPlot}
 */
function drawChart(parent, plan, data) {
  const axis = { stroke: colour("soft"), grid: { stroke: colour("rule"), width: 1 }, ticks: { show: false } };
  const resizer = new ResizeObserver(() => chart.setSize({ width: parent.clientWidth, height: plan.height }));
  const chart = new uPlot({
    width: parent.clientWidth,
    height: plan.height,
    cursor: { y: false, sync: { key: plan.x }, drag: { setScale: plan.x === "seconds" } },
    scales: {
      x: plan.x === "clock" ? { range: (_, first, last) => [Math.min(first, last - LEAST_SPAN_S), last] } : { time: false },
      y: { range: (_, low, high) => [Math.min(low ?? 0, 0), Math.max((high ?? 0) * 1.12, plan.reach ?? 1)] },
    },
    axes: [{ ...axis, size: 28, space: 80, values: (_, ticks) => ticks.map((x) => xLabel(plan.x, x)) }, { ...axis, size: 46 }],
    series: [
      { label: "at", value: (_, x) => (x == null ? "" : xLabel(plan.x, x)) },
      ...plan.lines.map((line) => seriesFor(line, plan)),
    ],
    hooks: { drawAxes: [backdrop(plan)], destroy: [() => resizer.disconnect()] },
  }, data, parent);
  resizer.observe(parent);
  return chart;
}
