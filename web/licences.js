// Clear Key for hls.js, in a protected match whose keys the cluster makes.

/** Never fetched. */
const LICENCE_URL = "https://touchline.invalid/licence";

/**
 * Asks for the playlist's key by its id. Left to itself, hls.js waits for an `encrypted` event and guesses which key
 * that is for, so it never starts if its first picture and sound lie on either side of a rotation.
 * @type {NonNullable<import('hls.js').DRMSystemConfiguration['generateRequest']>}
 */
function generateRequest(_type, _data, { decryptdata }) {
  const base64 = btoa(String.fromCharCode(...(decryptdata.keyId ?? [])));
  const id = base64.replace(/\+/g, "-").replace(/\//g, "_").replace(/=/g, "");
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
