// Clear Key for hls.js and dash.js, in a protected match whose keys the cluster makes.

import { sleep } from "./routes.js";

/** Never fetched. */
const LICENCE_URL = "https://touchline.invalid/licence";

/** Enough for the keys of every listed segment. */
const MAX_KEPT = 150;

const SITE_TIMEOUT_MS = 2600;

/** @param {string} base64 */
const toBase64Url = (base64) => base64.replace(/\+/g, "-").replace(/\//g, "_").replace(/=/g, "");

/** A session's licences. Each is fetched at a random moment before its key is used, so viewers do not all ask at once. */
export class Licences {
  /** @type {Map<string, () => Promise<string>>} By the key's id. Each asks only until it has an answer. */
  #getters = new Map();
  #ask;

  /** @param {(id: string) => Promise<string>} ask The id is in base64url. */
  constructor(ask) {
    this.#ask = ask;
  }

  /** @param {string} id */
  get(id) {
    return (this.#getters.get(id) ?? this.#add(id))();
  }

  /**
   * @param {string} playlist An edge's.
   * @param {AbortSignal} signal
   */
  followHint(playlist, signal) {
    const [, firstUse, base64] =
      playlist.match(
        /^#EXT-X-PRELOAD-HINT:TYPE=KEY,DATE-OF-FIRST-USE="(.*?)".*base64,(.*?)".*org\.w3\.clearkey/m,
      ) ?? [];
    if (!base64 || this.#getters.has(toBase64Url(base64))) return;
    const newest = [...playlist.matchAll(/^#EXT-X-PROGRAM-DATE-TIME:(.*)/gm)].at(-1)?.[1] ?? firstUse;
    const getter = this.#add(toBase64Url(base64));
    sleep(Math.random() * (Date.parse(firstUse) - Date.parse(newest)), signal)
      .then(getter)
      .catch(() => {});
  }

  /** @param {string} id */
  #add(id) {
    /** @type {Promise<string> | undefined} */
    let answer;
    const getter = () =>
      (answer ??= this.#ask(id).catch((error) => {
        answer = undefined;
        throw error;
      }));
    this.#getters.set(id, getter);
    if (this.#getters.size > MAX_KEPT) this.#getters.delete([...this.#getters.keys()][0]);
    return getter;
  }
}

/**
 * Asks for the playlist's key by its id. Left to itself, hls.js waits for an `encrypted` event and guesses which key
 * that is for, so it never starts if its first picture and sound lie on either side of a rotation.
 * @type {NonNullable<import('hls.js').DRMSystemConfiguration['generateRequest']>}
 */
function generateRequest(_type, _data, { decryptdata }) {
  const id = toBase64Url(btoa(String.fromCharCode(...(decryptdata.keyId ?? []))));
  return {
    initDataType: "keyids",
    initData: new TextEncoder().encode(JSON.stringify({ kids: [id] })).buffer,
  };
}

/**
 * Settings with which hls.js gets Clear Key licences through the session, and so from whichever site answers. Any
 * licence server of the app's own is left as it is.
 * @param {import('./session.js').Session} session
 * @param {Partial<import('hls.js').HlsConfig>} [config]
 * @returns {Partial<import('hls.js').HlsConfig>}
 */
export function licensing(session, config) {
  return {
    emeEnabled: true,
    drmSystems: { "org.w3.clearkey": { licenseUrl: LICENCE_URL, generateRequest }, ...config?.drmSystems },
    async licenseXhrSetup(xhr, url, context, request) {
      if (url !== LICENCE_URL) return config?.licenseXhrSetup?.call(this, xhr, url, context, request);
      // hls.js takes a licence only from its own request.
      xhr.open("GET", `data:application/json,${encodeURIComponent(await session.licence(request))}`);
    },
  };
}

/**
 * Gets the key of each segment that a player appends. dash.js cannot, and has only those that its manifest names.
 * @param {HTMLMediaElement} video
 * @param {string[]} urls The session's.
 */
export function followKeys(video, urls) {
  const asked = new Set();
  video.addEventListener("emptied", () => asked.clear());
  video.addEventListener("encrypted", ({ initDataType, initData }) => {
    if (!video.mediaKeys || !initData) return;
    const id = new Uint8Array(initData).join();
    if (asked.has(id)) return;
    asked.add(id);
    const forget = () => asked.delete(id);
    const keys = video.mediaKeys.createSession();
    keys.addEventListener("message", async ({ message: body }) => {
      for (const url of urls) {
        try {
          const signal = AbortSignal.timeout(SITE_TIMEOUT_MS);
          const answer = await fetch(`${url}/licence`, { method: "POST", body, signal });
          if (answer.ok) return await keys.update(await answer.arrayBuffer());
        } catch {
          // The next site has the same keys.
        }
      }
      forget();
    });
    keys.generateRequest(initDataType, initData).catch(forget);
  });
}
