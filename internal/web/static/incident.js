// The form that raises and ends incidents.

import { api, describe } from "./api.js";
import { counted, element, find, reconcile } from "./dom.js";

/**
 * @param {import("./api.js").IncidentAnswers} answers
 * @param {boolean} raised
 */
function outcome(answers, raised) {
  const done = `${raised ? "Granted" : "Ended"} for ${counted(answers.done, "camera")}.`;
  if (answers.refused === 0) return done;
  const reasons = new Set(answers.cameras.flatMap(({ refusal }) => refusal?.replaceAll("_", " ") ?? []));
  return `${done} Refused for ${counted(answers.refused, "camera")}: ${[...reasons].join(", ")}.`;
}

/**
 * @param {HTMLFormElement} form
 * @param {string} station
 * @returns {(cameras: import("./api.js").Camera[], chosen: string) => void} updates the choice of cameras
 */
export function incidentForm(form, station) {
  const answer = find(form, "#answer");
  /** @type {(tone: string, text: string) => void} */
  const say = (tone, textContent) => void Object.assign(answer, { className: tone, textContent, hidden: false });

  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const fields = new FormData(form);
    const raise = /** @type {HTMLButtonElement} */ (event.submitter).value === "raise";
    const order = { station, note: fields.get("note"), ...JSON.parse(String(fields.get("target"))) };
    say("soft", "Asking…");
    try {
      const answers = await (raise ? api.raiseIncident({ ...order, for_s: 60 * Number(fields.get("minutes")) }) : api.endIncident(order));
      say(answers.refused ? "bad" : "good", outcome(answers, raise));
    } catch (error) {
      say("bad", describe(error));
    }
  });

  const select = /** @type {HTMLSelectElement} */ (find(form, "select"));
  /** @type {(text: string, target: object) => HTMLOptionElement} */
  const option = (text, target) => element("option", { value: JSON.stringify(target) }, text);
  return (cameras, chosen) => {
    const groups = [...new Set(cameras.map((camera) => camera.group))].filter(Boolean).sort();
    const selected = select.value;
    reconcile(select, [
      option(`camera ${chosen}`, { cameras: [chosen] }),
      ...groups.map((group) => option(`group ${group}`, { group })),
      option("all cameras", { all: true }),
    ]);
    select.selectedIndex = Math.max([...select.options].findIndex(({ value }) => value === selected), 0);
  };
}
