// A station's cameras, and the learnt curve of the one that is chosen.

import { api, describe } from "./api.js";
import { badge, element, find } from "./dom.js";
import { incidentForm } from "./incident.js";
import { Listing } from "./listing.js";

/** @typedef {import("./api.js").Camera} Camera */

const SPARK = { width: 70, height: 18 };

/** What limits a camera that is in trouble. */
const TROUBLES = ["revoked", "silent", "lapsed", "paused"];

/** @param {Camera} camera */
const rank = (camera) => (camera.silent || camera.unleased ? 0 : camera.incident_left_s > 0 ? 1 : 2);

/** @param {Camera} camera */
function limits(camera) {
  const why = camera.why.replaceAll("_", " ");
  return [
    ...(camera.incident_left_s > 0 ? [badge("warn", "incident", `${Math.ceil(camera.incident_left_s)} s left`)] : []),
    ...(camera.samples === 0 ? [badge("soft", "default curve")] : []),
    TROUBLES.includes(camera.why) ? badge("bad", why) : why,
  ];
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  return made;
}

/**
 * Draws a camera's curve in miniature, with a dot at its rate.
 * @param {Camera} camera
 * @param {number[]} rates
 */
function spark(camera, rates) {
  /** @type {(mbps: number, accuracy: number) => number[]} */
  const place = (mbps, accuracy) => [(SPARK.width * mbps) / rates[rates.length - 1], SPARK.height * (1 - accuracy)];
  const [cx, cy] = place(camera.rate_mbps, camera.accuracy);
  const drawing = shape("svg", { class: "spark", ...SPARK, role: "img", "aria-label": "learnt curve" });
  drawing.append(shape("polyline", { points: rates.flatMap((mbps, i) => place(mbps, camera.curve[i])).join(" ") }), shape("circle", { cx, cy, r: 2.5 }));
  return drawing;
}

/**
 * @param {import("./api.js").Explanation} explanation
 * @returns {uPlot.AlignedData} the curve, with the camera's rate as one more point
 */
function curveData({ camera, curve_mbps }) {
  const points = curve_mbps.map((mbps, i) => [mbps, camera.curve[i]]).filter(([mbps]) => mbps !== camera.rate_mbps)
    .concat([[camera.rate_mbps, camera.accuracy]]).toSorted(([a], [b]) => a - b);
  return [points.map(([x]) => x), points.map(([, y]) => y), points.map(([x, y]) => (x === camera.rate_mbps ? y : null))];
}

/**
 * @param {HTMLElement} page
 * @param {string} station
 * @returns {import("./dashboard.js").View}
 */
export function cameraPanel(page, station) {
  /** @type {import("./api.js").Cameras} */
  let latest = { curve_mbps: [], cameras: [] };
  let chosen = "";
  const listing = new Listing(find(page, "#cameras"), {
    rows: 12,
    words: (/** @type {Camera} */ camera) => `${camera.name} ${camera.group}`,
    chosen: (camera) => camera.name === chosen,
    columns: [
      { heading: "camera", cell: (camera) => [element("button", { className: "link", value: camera.name }, camera.name)] },
      { heading: "group", cell: (camera) => [camera.group] },
      { heading: "weight", number: true, cell: (camera) => [String(Number(camera.effective_weight.toPrecision(4)))] },
      { heading: "Mbps", number: true, cell: (camera) => [figure(camera.rate_mbps)] },
      { heading: "accuracy", number: true, cell: (camera) => [figure(camera.accuracy)] },
      { heading: "curve", cell: (camera) => [spark(camera, latest.curve_mbps)] },
      { heading: "limited by", cell: limits },
    ],
  });
  const curve = drawChart(find(page, "#curve"), {
    x: "Mbps", unit: "", height: 170, lines: [{ label: "accuracy", colour: "soft" }, { label: "at its rate", colour: "blue", look: "dot" }],
  }, [[]]);
  const offerTargets = incidentForm(find(page, "#incident"), station);

  const show = async () => {
    if (!latest.cameras.some((camera) => camera.name === chosen)) chosen = latest.cameras[0]?.name ?? "";
    listing.show(latest.cameras);
    offerTargets(latest.cameras, chosen);
    if (!chosen) return;
    const explanation = await api.explain(station, chosen).catch(describe);
    if (typeof explanation === "string") {
      find(page, "#reason").textContent = explanation;
    } else if (explanation.camera.name === chosen) {
      find(page, "#camera h2").textContent = `Learnt curve of ${chosen}`;
      find(page, "#reason").textContent = `At ${figure(explanation.camera.rate_mbps)} Mbps, ${explanation.reason}.`;
      curve.setData(curveData(explanation));
    }
  };
  find(page, "#cameras tbody").addEventListener("click", ({ target }) => {
    if (!(target instanceof HTMLButtonElement)) return;
    chosen = target.value;
    show();
  });
  const refresh = async () => {
    latest = await api.cameras(station);
    latest.cameras.sort((a, b) => rank(a) - rank(b));
    await show();
  };
  return { feeds: [{ refresh, everyMs: 1500 }], charts: [curve] };
}
