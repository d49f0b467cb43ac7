// The page of one station.

import { api, metered } from "./api.js";
import { cameraPanel } from "./cameras.js";
import { element, find, reconcile, showAlarms, showTiles, whole } from "./dom.js";
import { stationBadges } from "./overview.js";
import { recall, remember } from "./trail.js";

const CHART_HEIGHT = 210;

/** @type {Line[]} */
const RATE_LINES = [
  { label: "delivered", colour: "green", look: "area" },
  { label: "estimated", colour: "amber" },
  { label: "committed", colour: "violet", look: "dashed" },
  { label: "granted", colour: "blue" },
];

/**
 * @param {HTMLElement} page
 * @param {import("./api.js").StationStatus} station
 */
function showState(page, station) {
  reconcile(find(page, "#state"), stationBadges(station));
  find(page, "#leader").textContent = `${station.leader ? `Led by ${station.leader}` : "No leader"} · replicas on ${station.replicas.join(", ")}`;
  showAlarms(page, station.alarms?.map((alarm) => alarm.detail) ?? []);
  /** @param {number} rate */
  const mbps = (rate) => `${figure(rate)} Mbps`;
  const brake = station.brake_mbps ? `limited to ${figure(station.brake_mbps)}` : "no brake";
  showTiles(page, [
    { label: "Estimated capacity", value: mbps(station.estimate_mbps), note: `of at most ${figure(station.max_mbps)}` },
    { label: "Granted", value: mbps(station.granted_mbps), note: brake },
    { label: "Delivered", value: metered(station) ? mbps(station.delivered_mbps) : "unknown", note: `the floors need ${figure(station.floors_mbps)}` },
    { label: "Price", value: station.price.toFixed(3), note: "weighted accuracy for 1 Mbps" },
    { label: "Cameras", value: whole(station.cameras), note: `${whole(station.paused)} paused, ${whole(station.default_curves)} without samples` },
  ]);
}

/**
 * @param {HTMLElement} page
 * @param {string} name
 * @returns {import("./dashboard.js").View}
 */
export function station(page, name) {
  find(page, "h1").textContent = name;
  find(document, "#place").append(element("a", { href: "#" }, "All stations"));
  const plan = { x: /** @type {const} */ ("clock"), height: CHART_HEIGHT };
  const rates = drawChart(find(page, "#rates"), { ...plan, unit: "", lines: RATE_LINES }, [[]]);
  const queue = drawChart(find(page, "#queue"), { ...plan, unit: "", reach: 10, lines: [{ label: "queue", colour: "red", look: "area" }] }, [[]]);
  const cameras = cameraPanel(page, name);
  const refresh = async () => {
    const { stations } = await api.status({ station: name });
    remember(stations);
    showState(page, stations[0]);
    rates.setData(recall(stations[0].name, ["delivered_mbps", "estimate_mbps", "committed_mbps", "granted_mbps"]));
    queue.setData(recall(stations[0].name, ["queue_ms"]));
  };
  return { feeds: [{ refresh, everyMs: 400 }, ...cameras.feeds], charts: [rates, queue, ...(cameras.charts ?? [])] };
}
