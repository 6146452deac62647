#include "media/slate.h"

#include <algorithm>
#include <functional>

#include "media/cenc/encrypted_input.h"
#include "media/h264/avc_track.h"
#include "media/h264/slate_picture.h"
#include "media/multiplex.h"
#include "media/segment_template.h"
#include "media/silence.h"
#include "media/track_details.h"
#include "media/unsupported.h"

namespace touchline::media {
namespace {

using sample_writer = std::function<void(std::string_view sample, std::string& out)>;

sample_writer slate_writer(std::string_view init) {
  return [stream = h264::read_first_stream(init)](std::string_view sample, std::string& out) {
    h264::append_slate_picture(out, sample, stream);
  };
}

sample_writer silence_writer(std::string_view init) {
  const std::string_view frame = silent_frame(track_details(init).channels());
  require(read_init(init).value_or(init_info{}).codecs.starts_with("mp4a.40.") && !frame.empty(),
          "its sound is not AAC in mono or stereo");
  return [frame](std::string_view /*sample*/, std::string& out) { out += frame; };
}

}  // namespace

std::string slate_of(std::string_view init, std::string_view segment) {
  const std::vector<separate_init> tracks = split_init(init);
  require(cenc::schemes_of(init).empty(), "its encoder has encrypted it");
  require(!tracks.empty(), "it is not fragmented MP4");
  // Samples that the init does not describe would pass as they are.
  const init_info described = read_init(init).value_or(init_info{});
  for (const track_samples& each : read_fragments(segment).tracks) {
    require(std::ranges::count(described.track_ids, each.track_id) > 0, "it has a track that its init lacks");
  }
  std::string slate(segment);
  for (const separate_init& track : tracks) {
    const sample_writer write = track.video ? slate_writer(track.bytes) : silence_writer(track.bytes);
    const segment_template rewritten(slate, track.id_in_multiplex,
                                     [&write](std::string_view sample, std::string& out) {
                                       write(sample, out);
                                       return false;
                                     });
    slate.clear();
    for (const shared_bytes& piece : rewritten.fill({})) {
      slate += *piece;
    }
  }
  return slate;
}

}  // namespace touchline::media
