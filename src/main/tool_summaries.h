// The lines of `--help` for the commands that both programs list.
#pragma once

namespace touchline::cli {

constexpr const char* up_summary = "Run a whole cluster on this machine";
constexpr const char* feed_summary = "Publish a generated match, or your own video and events";
constexpr const char* ingest_summary = "Encode and publish live video from SRT, RTMP or a file";
constexpr const char* encoder_summary = "Print a new URL for your own encoder to upload to";
constexpr const char* preview_summary = "Draw one frame with a match's overlay in the picture";
constexpr const char* statsbomb_summary = "Convert a match in StatsBomb's open format";
constexpr const char* watch_summary = "Watch a match as one viewer, printing each segment's overlay";
constexpr const char* trace_summary = "Name the session that a recording of a marked restream came from";
constexpr const char* report_summary = "Report one sponsor's time on screen, reach and frequency";
constexpr const char* plan_summary = "Work out the edges that an audience needs";
constexpr const char* rehearse_summary = "Play a match day and check every answer";
constexpr const char* rehearse_worker_summary = "Play some of a rehearsal's viewers from this host";

}  // namespace touchline::cli
