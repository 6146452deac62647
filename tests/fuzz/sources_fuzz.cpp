// Any bytes, as versions of a source's playlist and as FLV. No version gives a segment twice, and FLV comes
// out the same however it is cut.
#include <stdexcept>

#include "harness.h"
#include "ingest/flv_filter.h"
#include "ingest/input.h"
#include "ingest/playlist_follower.h"

void fuzz_one(std::string_view input) {
  namespace ingest = touchline::ingest;
  const std::string_view first = input.substr(0, input.size() / 2);
  const std::string_view second = input.substr(first.size());

  ingest::flv_filter filter;
  const std::string early = filter.pass(first);
  require(early + filter.pass(second) == ingest::flv_filter().pass(input));

  require(ingest::input_options{std::string(first)}.without_secrets(std::string(input)).size() <=
          input.size());

  const auto variant = ingest::choose_variant(input);
  require(!variant || !variant->uri.empty());
  ingest::playlist_follower follower(-3);
  try {
    for (const std::string_view text : {first, second, input}) {
      const ingest::media_playlist playlist = ingest::read_media_playlist(text);
      require(follower.update(playlist, 0).size() <= playlist.segments.size());
      require(follower.update(playlist, 0).empty());
    }
  } catch (const std::runtime_error&) {
    return;
  }
}
