// The HTTP API, as far as the dashboard uses it. /v1/openapi.yaml describes all of it.

/** @typedef {{code: string, detail: string}} Alarm */

/**
 * @typedef {object} NodeStatus
 * @property {string} name
 * @property {string} zone
 * @property {boolean} reachable
 * @property {string} [version]
 * @property {number} hosts
 * @property {number} leads
 * @property {number} sync_ms
 * @property {Alarm[]} [alarms]
 */

/**
 * @typedef {object} StationStatus
 * @property {string} name
 * @property {string} leader
 * @property {string[]} replicas
 * @property {number} max_mbps
 * @property {number} floors_mbps
 * @property {number} estimate_mbps
 * @property {number} committed_mbps
 * @property {number} granted_mbps
 * @property {number} delivered_mbps
 * @property {number} brake_mbps
 * @property {number} queue_ms
 * @property {number} price
 * @property {number} cameras
 * @property {number} paused
 * @property {number} incidents
 * @property {number} default_curves
 * @property {Alarm[]} [alarms]
 */

/** @typedef {{directory: {alarms?: Alarm[]}, nodes: NodeStatus[], stations: StationStatus[]}} Status */

/**
 * @typedef {object} Camera
 * @property {string} name
 * @property {string} group
 * @property {number} rate_mbps
 * @property {string} why
 * @property {number} effective_weight
 * @property {number} incident_left_s
 * @property {boolean} silent
 * @property {boolean} unleased
 * @property {number} samples
 * @property {number} accuracy
 * @property {number[]} curve
 */

/** @typedef {{curve_mbps: number[], cameras: Camera[]}} Cameras */
/** @typedef {{camera: Camera, reason: string, curve_mbps: number[]}} Explanation */
/** @typedef {{done: number, refused: number, cameras: {camera: string, refusal?: string}[]}} IncidentAnswers */

const PATIENCE_MS = 5000;

/** The token with which this tab is signed in. */
export const session = {
  token: () => sessionStorage.getItem("token"),
  /** @param {string} token */
  open: (token) => sessionStorage.setItem("token", encodeURI(token.trim())), // a header holds only ASCII
  close: () => sessionStorage.removeItem("token"),
};

/** The node's refusal of a request. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/**
 * @param {string} path
 * @param {RequestInit} request
 * @returns {Promise<any>}
 */
async function call(path, request) {
  const response = await fetch(path, {
    ...request,
    headers: { Authorization: `Bearer ${session.token()}`, "Content-Type": "application/json" },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const answer = await response.json();
  if (!response.ok) throw new Refusal(response.status, answer.detail ?? response.statusText);
  return answer;
}

/**
 * @param {string} path
 * @param {Record<string, string>} query
 */
const get = (path, query) => call(`${path}?${new URLSearchParams(query)}`, {});

export const api = {
  /** @type {(query: {station?: string}) => Promise<Status>} */
  status: (query) => get("v1/status", query),
  /** @type {(station: string) => Promise<Cameras>} */
  cameras: (station) => get("v1/cameras", { station, curves: "true" }),
  /** @type {(station: string, camera: string) => Promise<Explanation>} */
  explain: (station, camera) => get("v1/explain", { station, camera }),
  /** @type {(order: object) => Promise<IncidentAnswers>} */
  raiseIncident: (order) => call("v1/incidents", { method: "POST", body: JSON.stringify(order) }),
  /** @type {(order: object) => Promise<IncidentAnswers>} */
  endIncident: (order) => call("v1/incidents/end", { method: "POST", body: JSON.stringify(order) }),
};

/**
 * Says whether a station's delivered rate is known.
 * @param {StationStatus} station
 * @returns {boolean}
 */
export const metered = (station) => !station.alarms?.some(({ code }) => code === "meter_silent");

/**
 * Puts a failed call in words.
 * @param {unknown} error
 * @returns {string}
 */
export function describe(error) {
  return error instanceof Refusal ? `The node says: ${error.message}.` : "This node does not answer. Any other node shows the same.";
}
