// How an app drives each stock player, with the settings that docs/players.md gives. These run in the page.
/* global Hls, shaka, videojs */

export const PLAYERS = {
  "hls.js": {
    script: "hls.js/dist/hls.min.js",
    start: (playlist) => {
      const hls = new Hls();
      hls.on(Hls.Events.ERROR, (_, { fatal, type, details }) => {
        if (fatal || (type === Hls.ErrorTypes.MEDIA_ERROR && !details.includes("Stall")))
          window.errors.push(details);
      });
      hls.on(Hls.Events.FRAG_PARSING_METADATA, () => window.metadata++);
      hls.loadSource(playlist);
      hls.attachMedia(document.querySelector("video"));
      window.chooseHeight = (height) =>
        (hls.loadLevel = hls.levels.findIndex((each) => each.height === height));
      window.chooseAutomatically = () => (hls.loadLevel = -1);
      window.chooseLanguage = (lang, flushImmediate = false) => hls.setAudioOption({ lang, flushImmediate });
    },
  },

  Shaka: {
    script: "shaka-player/dist/shaka-player.compiled.js",
    start: async (playlist) => {
      const player = new shaka.Player();
      player.configure({ mediaSource: { dispatchAllEmsgBoxes: true } });
      player.addEventListener("error", ({ detail }) => {
        if (detail.severity === shaka.util.Error.Severity.CRITICAL)
          window.errors.push(`error ${detail.code}`);
      });
      player.addEventListener("metadata", () => window.metadata++);
      await player.attach(document.querySelector("video"));
      await player.load(playlist);
      window.chooseHeight = (height) => {
        player.configure("abr.enabled", false);
        player.selectVideoTrack(player.getVideoTracks().find((each) => each.height === height));
      };
      window.chooseAutomatically = () => player.configure("abr.enabled", true);
      window.chooseLanguage = (language) =>
        player.selectAudioTrack(player.getAudioTracks().find((each) => each.language === language));
    },
  },

  "video.js": {
    script: "video.js/dist/video.min.js",
    start: (playlist) => {
      const player = videojs(document.querySelector("video"));
      player.on("error", () => window.errors.push(player.error().message));
      player.textTracks().on("addtrack", ({ track }) => {
        if (track.label === "Timed Metadata") track.on("cuechange", () => window.metadata++);
      });
      player.src({ src: playlist, type: "application/x-mpegURL" });
      const enable = (wanted) =>
        Array.from(player.qualityLevels()).forEach((each) => (each.enabled = wanted(each)));
      window.chooseHeight = (height) => enable((each) => each.height === height);
      window.chooseAutomatically = () => enable(() => true);
      window.chooseLanguage = (language) =>
        (Array.from(player.audioTracks()).find((each) => each.language === language).enabled = true);
    },
  },
};
