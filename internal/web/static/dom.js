// Building blocks of the pages. Text is only ever set as text, since names come from users.

/** @typedef {import("./api.js").Alarm} Alarm */
/** @typedef {Node | string} Content */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Content[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/**
 * @template {Element} [Kind=HTMLElement]
 * @param {ParentNode} parent
 * @param {string} selector of something that dashboard.html has
 * @returns {Kind}
 */
export function find(parent, selector) {
  return /** @type {Kind} */ (parent.querySelector(selector));
}

/**
 * Replaces only what differs, so that a refresh disturbs no click, focus or selection.
 * @param {Element} parent
 * @param {Element[]} wanted
 */
export function reconcile(parent, wanted) {
  wanted.forEach((child, i) => {
    const old = parent.children[i];
    if (!old) parent.append(child);
    else if (old.tagName === "TR") {
      old.className = child.className;
      reconcile(old, [...child.children]);
    } else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > wanted.length) parent.lastElementChild?.remove();
}

/** @type {(count: number) => string} */
export const whole = (count) => Math.round(count).toLocaleString("en");

/** @type {(count: number, noun: string) => string} */
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(tone: string, text: string, title?: string) => HTMLElement} */
export const badge = (tone, text, title = "") => element("span", { className: `badge ${tone}`, title }, text);

/**
 * @param {Alarm[] | undefined} alarms
 * @returns {HTMLElement[]}
 */
export function alarmBadges(alarms) {
  return alarms?.map(({ code, detail }) => badge("bad", code.replaceAll("_", " "), detail)) ?? [badge("good", "healthy")];
}

/**
 * @param {ParentNode} page
 * @param {string[]} sentences
 */
export function showAlarms(page, sentences) {
  const holder = find(page, ".alarms");
  holder.hidden = sentences.length === 0;
  reconcile(holder, sentences.map((sentence) => element("p", { className: "notice bad" }, sentence)));
}

/**
 * @param {ParentNode} page
 * @param {{label: string, value: string, note: string, tone?: string}[]} tiles
 */
export function showTiles(page, tiles) {
  const soft = { className: "soft" };
  reconcile(find(page, ".tiles"), tiles.map(({ label, value, note, tone = "" }) => element("div", { className: "card" },
    element("span", soft, label), element("strong", { className: tone }, value), element("span", soft, note))));
}
