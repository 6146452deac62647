#include "render/pixel_compositor.h"

#include "model/tunables.h"
#include "pixels/band_content.h"
#include "render/pixel_source.h"
#include "util/log.h"

namespace touchline::render {

void pixel_compositor::warm_up() {
  try {
    const pixels::layout places(pixels::width_for_height(720));
    pixels::band_cache().get(places, places.area_of(pixels::band_column::sponsor, pixels::band_part::whole),
                             pixels::sponsor_whole({{"sponsor", "Touchline"}}, ""));
  } catch (const std::exception& failure) {
    log::error("this machine cannot draw bands", {{"cause", failure.what()}});
  }
}

void pixel_compositor::load(const model::match_info& /*match*/, const model::seal& sealed,
                            const std::function<void()>& done) {
  auto count_down = [left = std::make_shared<int>(sealed.sponsors_size() + 1), done] {
    if (--*left == 0) {
      done();
    }
  };
  for (const model::sponsor& sponsor : sealed.sponsors()) {
    if (sponsor.logo_hash().empty()) {
      count_down();
    } else if (blobs_[sponsor.logo_hash()].failed) {
      fetch(sponsor.logo_hash(), [] {});
      count_down();
    } else {
      fetch(sponsor.logo_hash(), count_down);
    }
  }
  fetch(sealed.init_hash(), count_down);
  expiry_timer_.once(2 * tune::cache_age_ms(), [this] { blobs_.clear(); });
  absl::erase_if(blobs_, [this](const auto& each) {
    return clock_.now_ms() - each.second.wanted_ms > tune::cache_age_ms();
  });
}

void pixel_compositor::fetch(const std::string& hash, std::function<void()> done) {
  blob& known = blobs_[hash];
  known.wanted_ms = clock_.now_ms();
  if (!known.bytes) {
    known.bytes = feed_.held(hash);
  }
  if (known.bytes) {
    done();
    return;
  }
  feed_.fetch(hash, [this, hash, done = std::move(done)](shared_bytes bytes) {
    blob& fetched = blobs_[hash];
    fetched.bytes = bytes ? std::move(bytes) : fetched.bytes;
    fetched.failed = !fetched.bytes;
    done();
  });
}

shared_bytes pixel_compositor::bytes_of(const std::string& hash) const {
  const auto found = blobs_.find(hash);
  return found == blobs_.end() ? nullptr : found->second.bytes;
}

std::shared_ptr<const prepared_source> pixel_compositor::prepare(const source_key& key,
                                                                 const model::match_info& match,
                                                                 const model::seal& sealed,
                                                                 shared_bytes base) {
  const shared_bytes init = bytes_of(sealed.init_hash());
  if (!init) {
    throw std::runtime_error("its initialisation segment could not be fetched");
  }
  logo_table logos;
  for (const model::sponsor& sponsor : sealed.sponsors()) {
    if (shared_bytes bytes = bytes_of(sponsor.logo_hash())) {
      logos[sponsor.index()] = {sponsor.logo_hash(), std::move(bytes)};
    }
  }
  // The origin has counted the key frames. All that matters here is that the first part had one.
  return make_pixel_source(match, sealed, pixels::splicer(*init, *base, key.part > 1 ? 1 : 0),
                           std::move(logos), bands_, key.part);
}

}  // namespace touchline::render
