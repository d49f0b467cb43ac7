// A table that shows a page at a time, which keeps it quick with thousands of rows.

import { element, find, reconcile, whole } from "./dom.js";

/**
 * @template Item
 * @typedef {object} Column
 * @property {string} heading
 * @property {(item: Item) => import("./dom.js").Content[]} cell
 * @property {boolean} [number]
 */

/** @template Item */
export class Listing {
  /** @type {Item[]} */
  #items = [];
  #page = 0;
  #body = element("tbody", {});
  #count = element("span", { className: "soft" });
  #back = element("button", { className: "push", onclick: () => this.#turn(this.#page - 1) }, "Previous");
  #forward = element("button", { onclick: () => this.#turn(this.#page + 1) }, "Next");
  #pager = element("div", { className: "row", hidden: true }, this.#count, this.#back, this.#forward);
  #search;
  #plan;

  /**
   * @param {HTMLElement} card holds a .listing, and perhaps a search box
   * @param {{columns: Column<Item>[], rows: number, words?: (item: Item) => string, chosen?: (item: Item) => boolean}} plan
   */
  constructor(card, plan) {
    this.#plan = plan;
    this.#search = card.querySelector("input");
    this.#search?.addEventListener("input", () => this.#turn(0));
    const headings = plan.columns.map((column) => element("th", { className: column.number ? "number" : "" }, column.heading));
    const table = element("table", {}, element("thead", {}, element("tr", {}, ...headings)), this.#body);
    find(card, ".listing").append(element("div", { className: "scroll" }, table), this.#pager);
  }

  /** @param {Item[]} items */
  show(items) {
    this.#items = items;
    this.#turn(this.#page);
  }

  /** @param {number} page */
  #turn(page) {
    const { columns, rows, words, chosen } = this.#plan;
    const sought = this.#search?.value.trim().toLowerCase();
    const found = sought ? this.#items.filter((item) => words?.(item).toLowerCase().includes(sought)) : this.#items;
    const lastPage = Math.max(Math.ceil(found.length / rows) - 1, 0);
    this.#page = Math.min(page, lastPage);
    const first = this.#page * rows;
    const shown = found.slice(first, first + rows);
    reconcile(this.#body, shown.map((item) => element("tr", { className: chosen?.(item) ? "chosen" : "" },
      ...columns.map((column) => element("td", { className: column.number ? "number" : "" }, ...column.cell(item))))));
    this.#count.textContent = shown.length ? `${whole(first + 1)} to ${whole(first + shown.length)} of ${whole(found.length)}` : "None.";
    this.#pager.hidden = lastPage === 0 && shown.length > 0;
    this.#back.disabled = this.#page === 0;
    this.#forward.disabled = this.#page === lastPage;
  }
}
