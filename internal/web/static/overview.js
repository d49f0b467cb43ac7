// The page of all nodes and stations.

import { api, metered } from "./api.js";
import { alarmBadges, badge, counted, element, find, showAlarms, showTiles, whole } from "./dom.js";
import { Listing } from "./listing.js";
import { remember } from "./trail.js";

/** @typedef {import("./api.js").StationStatus} StationStatus */

/** @type {import("./listing.js").Column<import("./api.js").NodeStatus>[]} */
const NODE_COLUMNS = [
  { heading: "node", cell: (node) => [node.name] },
  { heading: "state", cell: (node) => alarmBadges(node.alarms) },
  { heading: "zone", cell: (node) => [node.zone] },
  { heading: "version", cell: (node) => [node.version ?? ""] },
  { heading: "stations hosted", number: true, cell: (node) => [node.reachable ? whole(node.hosts) : "–"] },
  { heading: "stations led", number: true, cell: (node) => [node.reachable ? whole(node.leads) : "–"] },
  { heading: "disk sync, ms", number: true, cell: (node) => [node.reachable ? figure(node.sync_ms) : "–"] },
];

/** @type {import("./listing.js").Column<StationStatus>[]} */
const STATION_COLUMNS = [
  { heading: "station", cell: ({ name }) => [element("a", { href: `#${new URLSearchParams({ station: name })}` }, name)] },
  { heading: "state", cell: stationBadges },
  { heading: "leader", cell: (station) => [station.leader || "none"] },
  { heading: "cameras", number: true, cell: (station) => [whole(station.cameras)] },
  { heading: "estimate, of the link's maximum", cell: estimateBar },
  { heading: "granted, Mbps", number: true, cell: (station) => [figure(station.granted_mbps)] },
  { heading: "delivered, Mbps", number: true, cell: (station) => [metered(station) ? figure(station.delivered_mbps) : "–"] },
  { heading: "queue, ms", number: true, cell: (station) => [station.queue_ms.toFixed(1)] },
];

/**
 * @param {StationStatus} station
 * @returns {HTMLElement[]}
 */
export function stationBadges(station) {
  const incidents = station.incidents > 0 ? [badge("warn", `incident: ${counted(station.incidents, "camera")}`)] : [];
  return [...alarmBadges(station.alarms), ...incidents];
}

/** @param {StationStatus} station */
function estimateBar(station) {
  const filled = element("span", {});
  filled.style.width = `${Math.round((100 * station.estimate_mbps) / station.max_mbps)}%`;
  return [element("span", { className: "bar" }, filled), `${figure(station.estimate_mbps)} of ${figure(station.max_mbps)}`];
}

/**
 * Keeps the API's order, which puts alarms first, and brings incidents up behind them.
 * @template {{alarms?: unknown[], incidents?: number}} Item
 * @param {Item[]} items
 */
function troubledFirst(items) {
  /** @param {Item} item */
  const rank = (item) => (item.alarms ? 0 : item.incidents ? 1 : 2);
  return items.toSorted((a, b) => rank(a) - rank(b));
}

/**
 * @param {HTMLElement} page
 * @returns {import("./dashboard.js").View}
 */
export function overview(page) {
  const nodeListing = new Listing(find(page, "#nodes"), { columns: NODE_COLUMNS, rows: 6 });
  const stationListing = new Listing(find(page, "#stations"), { columns: STATION_COLUMNS, rows: 50, words: ({ name }) => name });
  const refresh = async () => {
    const { directory, nodes, stations } = await api.status({});
    remember(stations);
    /** @param {(station: StationStatus) => number} measure */
    const total = (measure) => stations.reduce((sum, station) => sum + measure(station), 0);
    const troubled = total((s) => (s.alarms ? 1 : 0));
    const incidents = total((s) => s.incidents);
    const up = nodes.filter((node) => node.reachable).length;
    showTiles(page, [
      { label: "Stations in trouble", value: whole(troubled), note: `of ${whole(stations.length)}`, tone: troubled ? "bad" : "good" },
      { label: "Nodes up", value: whole(up), note: `of ${whole(nodes.length)}`, tone: up < nodes.length ? "bad" : "good" },
      { label: "Cameras", value: whole(total((s) => s.cameras)), note: `${whole(total((s) => s.paused))} paused` },
      { label: "In an incident", value: whole(incidents), note: "cameras", tone: incidents ? "warn" : "" },
      { label: "Delivered", value: `${whole(total((s) => s.delivered_mbps))} Mbps`, note: `of ${whole(total((s) => s.estimate_mbps))} estimated` },
    ]);
    showAlarms(page, directory.alarms?.map((alarm) => alarm.detail) ?? []);
    nodeListing.show(troubledFirst(nodes));
    stationListing.show(troubledFirst(stations));
  };
  return { feeds: [{ refresh, everyMs: 1000 }] };
}
