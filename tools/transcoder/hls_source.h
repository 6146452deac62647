// An HLS input: its largest variant and that one's sound, merged in order of time. FFmpeg's own HLS demuxer
// cannot follow a new init, new numbers or a failed poll (journal/hls-client.md).
#pragma once

#include <deque>

#include "transcoder/connection.h"
#include "transcoder/hls_rendition.h"
#include "transcoder/hls_subtitles.h"

namespace touchline::ingest {

class hls_source final : public packet_source {
 public:
  /// `line` has the playlist open. Blocks until the streams are known, and throws if they cannot be read.
  hls_source(connection& line, const read_settings& settings, const wanted_commentaries& wanted,
             omissions& left_out);

  [[nodiscard]] const source_contents& contents() const override { return contents_; }
  std::optional<source_packet> read() override;
  [[nodiscard]] bool lacks_its_end() const override;

 private:
  /// A rendition, and its place in the merge. A packet's *turn* is its time plus a shift, which keeps the
  /// turns going forward when timestamps start again.
  struct lane {
    lane(std::unique_ptr<hls_fetcher> fetcher, const read_settings& settings, track_choice choice,
         omissions& left_out)
        : rendition(std::move(fetcher), settings, std::move(choice), left_out) {}

    hls_rendition rendition;
    std::vector<std::optional<std::size_t>> tracks;  // the source's, for each of its own commentaries
    std::optional<source_packet> next;
    std::optional<std::int64_t> turn_us;  // of that one, or else the last
    std::int64_t shift_us = 0;
    std::int64_t agreed_shift_us = 0;  // the last that it had in common with the picture
    bool is_absent = false;            // so the picture does not wait for it
  };

  lane& add_lane(playlist_address address, const fetched_file& playlist, track_choice tracks);
  void open_picture(playlist_address address, const fetched_file& playlist,
                    const wanted_commentaries& wanted);
  void open_sound(playlist_address address, const sound_label& listed);
  void open_variant(const chosen_variant& variant, const std::string& master_url);
  void open_subtitles(const chosen_variant& variant, const std::string& master_url);
  void assign_tracks(const wanted_commentaries& wanted);
  void advance_picture();
  void add_subtitles(source_packet& packet);
  void advance_sound(lane& sound);
  static void take_turn(lane& which);

  const connection& line_;
  const read_settings& settings_;
  omissions& left_out_;
  file_client client_;
  source_contents contents_;
  std::deque<lane> lanes_;  // the picture's first
  std::deque<hls_subtitles> subtitles_;
  std::int64_t picture_us_ = 0;             // how much has been read
  std::optional<std::int64_t> offered_us_;  // of the last picture's segment
};

}  // namespace touchline::ingest
