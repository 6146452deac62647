// The control room's panel of impressions, for the match that is picked.
import { byId, clock, count } from "./control-dom.js";
import { drawSponsors } from "./control-panels.js";

/** @typedef {import("./control-client.js").OperatorClient} OperatorClient */

const PICKED_KEY = "touchline.totals";

export class TotalsPanel {
  #picker = /** @type {HTMLSelectElement} */ (byId("match"));
  /** @type {string | null} The match whose totals are on their way. */
  #pending = null;

  constructor() {
    this.#picker.addEventListener("change", () => this.#turnToPicked());
  }

  /**
   * Running matches come first. The one that is shown stays picked across a reload.
   * @param {import("./control-client.js").Match[]} matches
   */
  listMatches(matches) {
    const picked = this.#picker.value;
    const names = [...matches].sort((a, b) => Number(a.ended) - Number(b.ended)).map(({ name }) => name);
    const listed = [...this.#picker.options];
    for (const option of listed) {
      if (!names.includes(option.value)) option.remove();
    }
    for (const name of names) {
      if (!listed.some((option) => option.value === name)) this.#picker.add(new Option(name, name));
    }
    const remembered = sessionStorage.getItem(PICKED_KEY);
    if (!picked && remembered && names.includes(remembered)) this.#picker.value = remembered;
    if (names.length === 0) this.#clear("no match has been created");
    else if (this.#picker.value !== picked) this.#turnToPicked();
  }

  /** @param {OperatorClient} client */
  async refresh(client) {
    const match = this.#picker.value;
    if (match === "" || match === this.#pending) return;
    this.#pending = match;
    const totals = await client.totals(match).catch((/** @type {Error} */ error) => error);
    if (this.#pending === match) this.#pending = null;
    if (this.#picker.value !== match) return;
    if (totals instanceof Error) {
      this.#clear(totals.message);
      return;
    }
    byId("total").textContent = count(totals.total);
    byId("as-of").textContent = totals.final ? "final" : `complete as of ${clock(totals.complete_as_of)}`;
    byId("sponsors").replaceChildren(...drawSponsors(totals.sponsors, totals.delivered?.sponsors));
  }

  #turnToPicked() {
    sessionStorage.setItem(PICKED_KEY, this.#picker.value);
    this.#clear("loading");
  }

  /** @param {string} reason */
  #clear(reason) {
    byId("total").textContent = "–";
    byId("as-of").textContent = reason;
    byId("sponsors").replaceChildren();
  }
}
