#include "render/source_reader.h"

#include <ranges>

#include "feed/blobs/base_reader.h"
#include "model/tracks.h"

namespace touchline::render {

void read_source(feed::follower& feed, const feed::match& match, const source_key& key,
                 std::function<void(shared_bytes)> done) {
  const auto held = match.find_or_open(key.sequence);
  if (!held || key.part > held->sealed.parts_size()) {
    done(nullptr);
  } else if (key.part == 0) {
    feed::read_joined(feed, model::base_hashes(held->sealed, key.track), std::move(done));
  } else if (key.sequence == match.next()) {
    feed::read_joined(feed, {held->sealed.parts(key.part - 1).hash()}, std::move(done));
  } else {  // only the base of a closed segment is kept
    std::size_t offset = 0;
    for (const model::part& before : held->sealed.parts() | std::views::take(key.part - 1)) {
      offset += before.size();
    }
    feed::read_joined(
        feed, {held->sealed.base_hash()},
        [offset, size = held->sealed.parts(key.part - 1).size(), done = std::move(done)](
            const shared_bytes& base) { done(base ? share(base->substr(offset, size)) : nullptr); });
  }
}

}  // namespace touchline::render
