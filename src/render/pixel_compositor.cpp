#include "render/pixel_compositor.h"

#include "model/seal_blobs.h"
#include "model/tunables.h"
#include "overlay/descriptors.h"
#include "pixels/band_content.h"
#include "render/clean_source.h"
#include "render/source_encryption.h"
#include "util/bytes.h"
#include "util/log.h"

namespace touchline::render {
namespace {

util::json plain_score(const model::match_info& match, const model::seal& sealed) {
  return pixels::band_content(pixels::band_slot::score,
                              util::json::parse(overlay::plain_standing(match, sealed)));
}

}  // namespace

void pixel_compositor::load(const model::match_info& match, const model::seal& sealed,
                            const std::function<void()>& done) {
  const std::set<std::string> images = model::images_named(sealed.sponsors(), sealed.looks());
  auto count_down = [left = std::make_shared<std::size_t>(images.size() + 1), done] {
    if (--*left == 0) {
      done();
    }
  };
  for (const std::string& hash : images) {
    if (blobs_[hash].failed) {
      fetch(hash, [] {});
      count_down();
    } else {
      fetch(hash, count_down);
    }
  }
  fetch(sealed.init_hash(), [this, hash = sealed.init_hash(), score = plain_score(match, sealed),
                             count_down] { draw_plain(hash, score, count_down); });
  forget_unwanted();
  expiry_timer_.once(2 * tune::cache_age_ms(), [this] { forget_unwanted(); });
}

void pixel_compositor::forget_unwanted() {
  const millis oldest_ms = clock_.now_ms() - tune::cache_age_ms();
  absl::erase_if(blobs_, [&](const auto& each) { return each.second.wanted_ms < oldest_ms; });
  absl::erase_if(plain_, [&](const auto& each) {
    return each.second.wanted_ms < oldest_ms && each.second.waiting.empty();
  });
}

void pixel_compositor::draw_plain(const std::string& init_hash, const util::json& score,
                                  std::function<void()> done) {
  const std::pair key{init_hash, util::dump(score)};
  plain_bands& known = plain_[key];
  known.wanted_ms = clock_.now_ms();
  shared_bytes init = bytes_of(init_hash);
  if (!init || (!known.bands.empty() && !known.blank)) {
    done();
    return;
  }
  known.waiting.push_back(std::move(done));
  if (known.waiting.size() > 1) {
    return;
  }
  auto drawn = std::make_shared<plain_bands>(plain_bands{.blank = true});
  run_(
      [drawn, cache = usable_bands(), init = std::move(init), score] {
        try {
          const pixels::layout places = pixels::read_base_track(*init)->places;
          drawn->bands = blank_bands(places);
          if (cache) {
            *drawn = {.bands = draw_plain_bands(*cache, places, score)};
          }
        } catch (const std::exception& failure) {
          log::error("the plain bands could not be drawn", {{"cause", failure.what()}});
        }
      },
      [this, key, drawn](double /*cpu_ms*/) {
        if (drawn->blank) {
          painter_.try_again();
        }
        plain_bands& finished = plain_.at(key);
        finished.bands = std::move(drawn->bands);
        finished.blank = drawn->blank;
        finished.wanted_ms = clock_.now_ms();
        for (const auto& each : std::exchange(finished.waiting, {})) {
          each();
        }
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
  if (key.clean) {
    return std::make_shared<clean_source>(match, sealed, std::move(base), key.part);
  }
  const shared_bytes init = bytes_of(sealed.init_hash());
  if (!init) {
    throw std::runtime_error("its initialisation segment could not be fetched");
  }
  const auto plain = plain_.find(std::pair(sealed.init_hash(), util::dump(plain_score(match, sealed))));
  if (plain == plain_.end() || plain->second.bands.empty()) {
    throw std::runtime_error("its plain bands could not be drawn");
  }
  pixels::image_files images;
  for (const std::string& hash : model::images_named(sealed.sponsors(), sealed.looks())) {
    if (shared_bytes bytes = bytes_of(hash)) {
      images[util::to_hex(hash)] = std::move(bytes);
    }
  }
  std::optional<pixels::encrypted_base> encryption;
  if (match.choices().has_protection()) {
    encryption = {key.encrypts_bands ? std::optional(cipher_key_of(feed_, sealed)) : std::nullopt};
  }
  // The origin has counted the key frames. All that matters here is that the first part had one.
  pixels::splicer spliced(*init, *base, key.part > 1 ? 1 : 0,
                          key.redraws ? pixels::earlier_bands::redraw : pixels::earlier_bands::repeat,
                          std::move(encryption));
  return make_pixel_source(match, sealed, std::move(spliced), std::move(images), usable_bands(), key.part,
                           plain->second.bands);
}

}  // namespace touchline::render
