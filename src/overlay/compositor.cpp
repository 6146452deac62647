#include "overlay/compositor.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <new>

#include "media/emsg.h"
#include "media/parts.h"
#include "model/timeline.h"
#include "overlay/descriptors.h"
#include "util/bytes.h"

namespace touchline::overlay {
namespace {

enum class box_kind : std::uint8_t { viewer, overlay };

/// Each box lasts as long as its segment or its part, and no two boxes of a match share an id.
media::emsg_timing timing_of(const model::seal& sealed, box_kind kind, int part = 0) {
  constexpr int part_shift = 26;
  const auto ticks = [&sealed](std::uint64_t span_ms) { return span_ms * sealed.timescale() / 1000; };
  std::uint64_t offset_ms = 0;
  for (int before = 0; before < part - 1; ++before) {
    offset_ms += sealed.parts(before).duration_ms();
  }
  return {.timescale = sealed.timescale(),
          .presentation_time = model::presentation_time(sealed) + ticks(offset_ms),
          .duration = static_cast<std::uint32_t>(
              ticks(part == 0 ? sealed.duration_ms() : sealed.parts(part - 1).duration_ms())),
          .id = (static_cast<std::uint32_t>(part) << part_shift) + (sealed.number() * 2) +
                static_cast<std::uint32_t>(kind)};
}

/// This call stands for a video encoder. Its cost is the point: never cache, split or shorten it
/// for a composite that holds video.
std::string transform(std::string_view base, const std::string& descriptor, std::uint32_t rounds) {
  std::array<unsigned char, 32> key{};
  const auto* salt = reinterpret_cast<const unsigned char*>(descriptor.data());
  if (PKCS5_PBKDF2_HMAC(base.data(), static_cast<int>(base.size()), salt, static_cast<int>(descriptor.size()),
                        static_cast<int>(rounds), EVP_sha256(), key.size(), key.data()) != 1) {
    throw std::bad_alloc();  // with a valid catalogue, nothing else makes it fail
  }
  return util::to_hex(std::string(key.begin(), key.end()));
}

}  // namespace

struct compositor::prepared {
  struct slice {
    std::size_t index = 0;
    std::string_view bytes;
    std::uint32_t rounds = 0;
  };

  descriptors texts;
  media::emsg_timing timing;
  shared_bytes base;
  std::uint32_t cost = 0;
  std::vector<slice> parts;  // of the base; none if the segment came whole
  std::shared_ptr<part_proofs> proofs;
  mutable std::once_flag hashed;
  mutable std::vector<std::string> hmac_keys;

  [[nodiscard]] std::string_view bytes_at(std::size_t place) const {
    return parts.empty() ? std::string_view(*base) : parts[place].bytes;
  }

  /// HMAC replaces a key that is longer than a block by its digest (RFC 2104), so this gives the same proof.
  [[nodiscard]] std::string_view hmac_key_at(std::size_t place) const {
    std::call_once(hashed, [this] {
      hmac_keys.resize(std::max<std::size_t>(parts.size(), 1));
      for (std::size_t each = 0; each < hmac_keys.size(); ++each) {
        const std::string_view bytes = bytes_at(each);
        hmac_keys[each] = bytes.size() > SHA256_CBLOCK ? util::sha256(bytes) : std::string(bytes);
      }
    });
    return hmac_keys[place];
  }

  [[nodiscard]] std::string prove(const std::string& descriptor, bool with_video) const {
    const auto password = [&](std::size_t place) {
      return with_video ? bytes_at(place) : hmac_key_at(place);
    };
    if (parts.empty()) {
      return transform(password(0), descriptor, cost);
    }
    std::string listed;
    for (std::size_t place = 0; place < parts.size(); ++place) {
      listed += listed.empty() ? "" : ",";
      listed += proofs->get(descriptor, parts[place].index,
                            [&] { return transform(password(place), descriptor, parts[place].rounds); });
    }
    return listed;
  }

  [[nodiscard]] std::string assemble(const std::string& descriptor, const std::string& proof,
                                     std::string_view video) const {
    const std::initializer_list<media::text_frame> frames = {{"touchline.overlay", descriptor},
                                                             {"touchline.proof", proof}};
    std::string out;
    out.reserve(media::emsg_size(frames) + video.size());
    media::append_emsg(out, timing, frames);
    out += video;
    return out;
  }
};

compositor::compositor(const model::match_info& match, const model::seal& sealed, shared_bytes base,
                       std::shared_ptr<part_proofs> proofs, int part) {
  auto made =
      std::make_unique<prepared>(descriptors(match, sealed), timing_of(sealed, box_kind::overlay, part),
                                 std::move(base), match.choices().cost());
  // The seal's sizes are no guide, since they may be those of a multiplex.
  std::vector<std::string_view> parts{*made->base};
  if (part == 0 && sealed.parts_size() != 1) {
    parts = media::split_parts(*made->base, sealed.parts_size());
  }
  for (auto index = static_cast<std::uint32_t>(std::max(part - 1, 0)); const std::string_view bytes : parts) {
    made->parts.push_back(
        {index, bytes, std::max(media::part_share(made->cost, index, sealed.planned_parts()), 1U)});
    ++index;
  }
  made->proofs = proofs ? std::move(proofs) : std::make_shared<part_proofs>();
  prepared_ = std::move(made);
}

compositor::~compositor() = default;

std::string compositor::head(combination choice) const {
  const std::string descriptor = prepared_->texts.of(choice);
  return prepared_->assemble(descriptor, prepared_->prove(descriptor, true), {});
}

std::string compositor::composite(combination choice) const {
  return head(choice) + *prepared_->base;
}

std::string compositor::box(combination choice) const {
  const std::string descriptor = prepared_->texts.of(choice);
  return prepared_->assemble(descriptor, prepared_->prove(descriptor, false), {});
}

std::string compositor::plain() const {
  return plain_head() + *prepared_->base;
}

std::string compositor::plain_head() const {
  const std::string descriptor = prepared_->texts.plain();
  return prepared_->assemble(descriptor, transform(*prepared_->base, descriptor, 1), {});
}

std::string overlay_box(const model::seal& sealed, std::string_view descriptor, int part) {
  std::string out;
  media::append_emsg(out, timing_of(sealed, box_kind::overlay, part), {{"touchline.overlay", descriptor}});
  return out;
}

void append_viewer_box(std::string& out, const model::seal& sealed, std::string_view viewer_json, int part) {
  media::append_emsg(out, timing_of(sealed, box_kind::viewer, part), {{"touchline.viewer", viewer_json}});
}

}  // namespace touchline::overlay
