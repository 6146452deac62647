// Reads what a match offers from an edge, and puts the service's refusals in a viewer's words.

import { Refusal, attempt, jsonOf, sleep } from "./routes.js";
import { notify } from "./watch-dom.js";

/**
 * @typedef {object} Catalogue
 * @property {string[]} languages
 * @property {string[]} stats
 * @property {Record<string, import('./metadata.js').SponsorDetails>} sponsorDetails
 * @property {string[]} sponsors Those that the member may choose. The empty name stands for none.
 * @property {import('./metadata.js').Teams} [teams]
 * @property {string[]} [pictures] Those that the member may choose, with the default first.
 * @property {number} [rewind_s]
 * @property {Record<string, string | {name: string}>} [players] Names, by id.
 *
 * @typedef {Catalogue & import('./metadata.js').Result} Match
 * @typedef {{match: string, token: string}} Link
 */

const TIMEOUT_MS = 10000;
const RETRY_MS = 1500;

export const ENDED = "The match has ended.";
export const OFFLINE = "Connection lost. Reconnecting…";

/** @type {Record<number, string | undefined>} */
const REFUSALS = {
  401: "You are not signed in: this link's token is wrong or has expired. Sign in again to get a new link.",
  403: "Your membership does not include this stream.",
  410: ENDED,
};

/** @param {Error} error */
export const explain = (error) =>
  (error instanceof Refusal && !error.blackout && REFUSALS[error.status]) || error.message;

/** @type {Record<number, string | undefined>} */
const REFUSED_CHANGES = {
  403: "This stream has been closed, or your membership does not allow that.",
  422: "That sponsor is no longer available.", // nothing else ever leaves a catalogue
  410: ENDED,
};

/** @param {Refusal} refusal */
export const explainUnsaved = ({ status }) => `Not saved. ${REFUSED_CHANGES[status] ?? "Please try again."}`;

/**
 * One try. It throws a Refusal for any answer but 200.
 * @param {Link} link
 * @param {string} suffix
 * @param {string} edge Empty for the one that served the page.
 */
async function read({ match, token }, suffix, edge) {
  const init = { headers: { Authorization: `Bearer ${encodeURI(token)}` } };
  const answer = await attempt(
    `${edge}/v1/matches/${encodeURIComponent(match)}${suffix}`,
    init,
    0,
    TIMEOUT_MS,
  );
  if (answer.status !== 200) throw new Refusal(answer);
  return answer;
}

/**
 * One try.
 * @param {Link} link
 * @param {string} [edge] If it is not the one that served the page.
 * @returns {Promise<Match>}
 */
export async function readMatch(link, edge = "") {
  const [catalogue, details] = await Promise.all([read(link, "", edge), read(link, "/sponsors", edge)]);
  const ended = catalogue.headers.get("Touchline-State") === "ended";
  const { sponsors, allowed = Object.keys(sponsors), none_allowed } = jsonOf(details);
  const allWithdrawn = Object.keys(sponsors).length === 0 && jsonOf(catalogue).sponsors?.length > 0;
  const offersPlayers = jsonOf(catalogue).stats?.some((/** @type {string} */ id) => id.startsWith("player:"));
  const { pictures = [], ad_free_pictures = [] } = jsonOf(catalogue);
  return {
    ...jsonOf(catalogue),
    pictures: none_allowed ? [...pictures, ...ad_free_pictures] : pictures,
    ...(offersPlayers && { players: jsonOf(await read(link, "/players", edge)) }),
    sponsors: none_allowed && !allWithdrawn ? [""] : allowed,
    sponsorDetails: sponsors,
    ...(ended ? jsonOf(await read(link, "/result", edge)) : { ended }),
  };
}

/**
 * Keeps trying through a lost connection, and for a match that has not been created yet.
 * @param {Link} link
 * @param {boolean} toJoin It then waits for a sponsor too, since a join needs one.
 */
export async function waitForMatch(link, toJoin) {
  for (; ; await sleep(RETRY_MS * (0.5 + Math.random()))) {
    try {
      const match = await readMatch(link);
      if (!toJoin || match.ended || match.sponsors.length > 0) return match;
      notify("This match has no sponsor that your membership allows. It will start here once it has one.");
    } catch (error) {
      const status = error instanceof Refusal ? error.status : 0;
      if (status === 404) notify(`There is no match called “${link.match}”. Check the link.`);
      else if (status === 0 || status >= 500) notify(OFFLINE);
      else throw error;
    }
  }
}
