// Whatever is read as a cue, in a section, a box or a playlist, means the same once it is written again.
#include <boost/crc.hpp>

#include "harness.h"
#include "ingest/source_playlist.h"
#include "media/box_writer.h"
#include "media/cue_box_finder.h"
#include "media/scte35.h"

namespace media = touchline::media;

namespace {

/// The fuzzer would never guess the length and the checksum.
std::string as_section(std::string_view body) {
  std::string section;
  media::append_number(section, 0xfc3000 + body.size() + 4, 3);
  section += body;
  media::append_number(
      section, boost::crc<32, 0x04c11db7, 0xffffffff, 0, false, false>(section.data(), section.size()), 4);
  return section;
}

std::string found_in_pieces(std::string_view file, std::size_t piece_bytes) {
  media::cue_box_finder finder;
  while (finder.wanted() < std::ssize(file)) {
    finder.read(finder.wanted(), file.substr(static_cast<std::size_t>(finder.wanted()), piece_bytes));
  }
  return finder.take_before(std::ssize(file));
}

}  // namespace

void fuzz_one(std::string_view input) {
  require(found_in_pieces(input, 3) == found_in_pieces(input, input.size()));
  std::set<std::string> left_out;
  std::vector<media::splice> splices = media::read_cue_boxes(media::cue_boxes_of(input), 0, left_out);
  if (const auto info = media::read_splice_info(as_section(input.substr(0, 4000)))) {
    info->append_at(info->after_ms(0), splices);
  }
  if (input.find("#EXT-X-KEY") == std::string_view::npos) {
    for (const auto& segment : touchline::ingest::read_media_playlist(input).segments) {
      splices.insert(splices.end(), segment.splices.begin(), segment.splices.end());
    }
  }
  std::vector<media::splice> pending;
  for (const media::splice& each : splices) {
    media::add_splice(pending, each);
  }
  for (media::splice& each : pending) {
    each.set_time_ms(1234);
    each.clear_notice_ms();  // a box's own place says that
    const auto again = media::read_cue_boxes(media::cue_boxes_of(media::write_cue_box(each)), 0, left_out);
    require(again.size() == 1 && again[0].SerializeAsString() == each.SerializeAsString());
  }
}
