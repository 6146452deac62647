#include "render/source_reader.h"

#include <ranges>

#include "feed/blobs/base_reader.h"
#include "media/retiming.h"
#include "media/segment_template.h"
#include "media/slate.h"
#include "media/unsupported.h"
#include "model/further_bases.h"
#include "model/timeline.h"
#include "model/tracks.h"
#include "render/base_choice.h"
#include "render/source_encryption.h"
#include "util/log.h"

namespace touchline::render {

namespace {

using read_callback = std::function<void(shared_bytes)>;

read_callback separating(std::uint32_t track_id, read_callback done) {
  return [track_id, done = std::move(done)](const shared_bytes& multiplex) {
    shared_bytes separate;
    try {
      separate = multiplex ? share(media::separate_track(*multiplex, track_id)) : nullptr;
    } catch (const media::unsupported& cause) {
      log::error("a track could not be taken out of its multiplex", {{"cause", cause.what()}});
    }
    done(std::move(separate));
  };
}

read_callback retiming(const model::seal& sealed, const source_key& key, read_callback done) {
  const auto& listed = model::retimings(sealed, key.track);
  std::vector<model::retiming> streams(listed.begin(), listed.end());
  if (key.part > 1) {
    std::ranges::for_each(streams, &model::retiming::clear_lead);
  }
  return [streams = std::move(streams),
          timescale = key.track == 0 ? sealed.timescale() : sealed.tracks(key.track).media().timescale(),
          done = std::move(done)](const shared_bytes& base) {
    done(base ? share(media::retime(*base, streams, timescale)) : nullptr);
  };
}

read_callback slating(feed::follower& feed, std::string init_hash, read_callback done) {
  return [&feed, init_hash = std::move(init_hash), done = std::move(done)](const shared_bytes& base) {
    if (init_hash.empty()) {
      done(no_slate());
      return;
    }
    feed::read_joined(feed, {init_hash}, [base, done](const shared_bytes& init) {
      shared_bytes slate;
      try {
        slate = base && init ? share(media::slate_of(*init, *base)) : nullptr;
      } catch (const media::unsupported& cause) {
        log::warn("a segment can have no slate, so a blackout is a refusal", {{"cause", cause.what()}});
        slate = no_slate();
      }
      done(std::move(slate));
    });
  };
}

read_callback stitching(feed::follower& feed, const feed::match& match, const model::seal& sealed,
                        const source_key& key, creative_store::media_list creatives, read_callback done) {
  const ads::stitch_order timing{
      .segment_start_s = static_cast<double>(model::presentation_time(sealed)) / sealed.timescale(),
      .starts_segment = key.part <= 1,
      .slot_s = match.info.choices().advertising().slot_s(),
      .first_slot = key.ads.first_slot,
      .stands_alone = key.redraws};
  return [&feed, timing, hash = model::init_hash(sealed, key.track), creatives = std::move(creatives),
          done = std::move(done)](const shared_bytes& base) {
    feed::read_joined(feed, {hash}, [=, order = timing](const shared_bytes& init) mutable {
      shared_bytes stitched;
      try {
        media::require(base && init && !creatives.empty(), "its media could not be had");
        order.init = *init;
        order.init_hash = hash;
        order.creatives = creatives;
        stitched = share(ads::stitch(*base, order));
      } catch (const media::unsupported& cause) {
        log::error("an ad could not be put in a segment", {{"cause", cause.what()}});
      }
      done(std::move(stitched));
    });
  };
}

}  // namespace

const shared_bytes& no_slate() {
  static const shared_bytes none = share(std::string());
  return none;
}

void read_source(util::scheduler& clock, feed::follower& feed, const feed::match& match,
                 const source_key& key, read_callback done, creative_store::media_list creatives) {
  const auto held = match.find_or_open(key.sequence);
  if (!held || key.part > held->sealed.parts_size() || model::is_gap(held->sealed, key.track, key.part)) {
    done(nullptr);
    return;
  }
  const model::further_base* further =
      key.clean ? model::find_base(held->sealed, key.track, model::clean_base) : nullptr;
  if (key.clean && further == nullptr) {
    done(nullptr);
    return;
  }
  const read_callback last = done;
  // The steps run in the reverse order, so this one sees whatever any other has made.
  done = encrypting(feed, match.info.choices(), held, model::init_hash(held->sealed, key.track), key.part,
                    std::move(done));
  if (key.slate) {
    done = slating(feed, model::init_hash(held->sealed, key.track),
                   [last, next = std::move(done)](const shared_bytes& slate) {
                     (slate == no_slate() ? last : next)(slate);
                   });
  }
  if (key.ads) {
    done = stitching(feed, match, held->sealed, key, std::move(creatives), std::move(done));
  }
  if (!model::retimings(held->sealed, key.track).empty()) {
    done = retiming(held->sealed, key, std::move(done));
  }
  if (const std::uint32_t track_id = model::id_in_multiplex(held->sealed, key.track); track_id != 0) {
    done = separating(track_id, std::move(done));
  }
  if (further != nullptr && !further->hash().empty()) {
    fetch_further_base(clock, feed, match, key.sequence, further->hash(), std::move(done));
    return;
  }
  if (match.info.choices().pixels()) {
    done = detaching(key.clean ? model::clean_base : model::usual_base, std::move(done));
  }
  if (key.part == 0) {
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
