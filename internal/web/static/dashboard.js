// Chooses the page from the address, and keeps it fresh.

import { Refusal, describe, session } from "./api.js";
import { find } from "./dom.js";
import { overview } from "./overview.js";
import { station } from "./station.js";

/** @typedef {{refresh: () => Promise<void>, everyMs: number}} Feed */
/** @typedef {{feeds: Feed[], charts?: uPlot[]}} View */

const UNAUTHORIZED = 401;

/** @type {View} */
let current = { feeds: [] };
/** @type {Map<Feed, string>} why each feed that is failing fails */
const failures = new Map();

/** @param {string} text */
function showTrouble(text) {
  Object.assign(find(document, "#trouble"), { textContent: text, hidden: !text });
  find(document, "#page").classList.toggle("stale", failures.size > 0);
}

/**
 * Refreshes a feed for as long as its view is shown, and rests while the tab is hidden.
 * @param {View} view
 * @param {Feed} feed
 */
async function follow(view, feed) {
  while (view === current) {
    const failure = document.hidden ? undefined : await feed.refresh().catch((/** @type {Error} */ error) => error);
    if (view !== current) return;
    if (failure instanceof Refusal && failure.status === UNAUTHORIZED) {
      signOut();
      showTrouble(describe(failure));
      return;
    }
    if (failure) failures.set(feed, describe(failure));
    else failures.delete(feed);
    showTrouble([...failures.values()][0] ?? "");
    await new Promise((resume) => setTimeout(resume, feed.everyMs));
  }
}

/**
 * Replaces the page by a copy of a template.
 * @param {string} template
 * @param {(page: HTMLElement) => View} build
 */
function open(template, build) {
  current.charts?.forEach((chart) => chart.destroy());
  failures.clear();
  showTrouble("");
  find(document, "#place").replaceChildren();
  const page = document.importNode(/** @type {HTMLTemplateElement} */ (find(document, template)).content.children[0], true);
  find(document, "#page").replaceChildren(page);
  current = build(/** @type {HTMLElement} */ (page));
  current.feeds.forEach((feed) => follow(current, feed));
}

/**
 * @param {HTMLElement} form
 * @returns {View}
 */
function signIn(form) {
  const field = /** @type {HTMLInputElement} */ (find(form, "input"));
  field.focus();
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    session.open(field.value);
    route();
  });
  return { feeds: [] };
}

function signOut() {
  session.close();
  route();
}

function route() {
  const address = new URLSearchParams(location.hash.slice(1));
  const token = address.get("token");
  if (token) {
    session.open(token);
    address.delete("token");
    history.replaceState(null, "", `#${address}`);
  }
  const name = address.get("station");
  document.title = name ? `${name} · Tidegate` : "Tidegate";
  find(document, "#sign-out").hidden = !session.token();
  if (!session.token()) open("#sign-in", signIn);
  else if (name) open("#station", (page) => station(page, name));
  else open("#overview", overview);
}

find(document, "#sign-out").addEventListener("click", signOut);
addEventListener("hashchange", route);
route();
