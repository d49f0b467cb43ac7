// Draws the charts of a simulator's report, one station at a time.
"use strict";

/**
 * @typedef {object} StationCharts
 * @property {number[]} seconds
 * @property {{at: number, label: string}[] | null} marks
 * @property {{title: string, unit: string, lines: (Line & {values: number[]})[]}[]} charts
 */

/**
 * @param {StationCharts[]} stations
 * @param {number} warmup in seconds
 */
function showReport(stations, warmup) {
  const choice = /** @type {HTMLSelectElement} */ (document.getElementById("station"));
  const holder = /** @type {HTMLElement} */ (document.getElementById("charts"));
  /** @type {uPlot[]} */
  let drawn = [];
  const draw = () => {
    const { seconds, marks, charts } = stations[choice.selectedIndex];
    drawn.forEach((chart) => chart.destroy());
    holder.replaceChildren();
    drawn = charts.map(({ title, unit, lines }) => {
      const frame = holder.appendChild(document.createElement("div"));
      frame.appendChild(document.createElement("h2")).textContent = `${title}, ${unit}`;
      const height = unit === "Mbps" ? 280 : 170;
      return drawChart(frame, { x: "seconds", unit, lines, height, shadeUntil: warmup, marks: marks ?? [] },
        [seconds, ...lines.map((line) => line.values)]);
    });
  };
  choice.addEventListener("change", draw);
  draw();
}
