#include "overlay/compositor.h"

#include <openssl/evp.h>

#include <array>
#include <new>

#include "media/emsg.h"
#include "overlay/descriptors.h"
#include "util/bytes.h"

namespace touchline::overlay {
namespace {

enum class box_kind : std::uint8_t { viewer, overlay };

/// Each box lasts as long as its segment, and no two boxes of a match share an id.
media::emsg_timing timing_of(const model::seal& sealed, box_kind kind) {
  return {
      .timescale = sealed.timescale(),
      .presentation_time = sealed.media_time(),
      .duration = static_cast<std::uint32_t>(std::uint64_t{sealed.duration_ms()} * sealed.timescale() / 1000),
      .id = sealed.number() * 2 + static_cast<std::uint32_t>(kind)};
}

/// This call stands for a video encoder. Its cost is the point: never cache, split or shorten it.
std::string transform(const std::string& base, const std::string& descriptor, std::uint32_t rounds) {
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
  descriptors texts;
  media::emsg_timing timing;
  shared_bytes base;
  std::uint32_t cost = 0;

  [[nodiscard]] std::string assemble(const std::string& descriptor, std::uint32_t rounds) const {
    const std::string proof = transform(*base, descriptor, rounds);
    const std::initializer_list<media::text_frame> frames = {{"touchline.overlay", descriptor},
                                                             {"touchline.proof", proof}};
    std::string out;
    out.reserve(media::emsg_size(frames) + base->size());
    media::append_emsg(out, timing, frames);
    out += *base;
    return out;
  }
};

compositor::compositor(const model::match_info& match, const model::seal& sealed, shared_bytes base)
    : prepared_(std::make_unique<prepared>(descriptors(match, sealed), timing_of(sealed, box_kind::overlay),
                                           std::move(base), match.choices().cost())) {}

compositor::~compositor() = default;

std::string compositor::composite(combination choice) const {
  return prepared_->assemble(prepared_->texts.of(choice), prepared_->cost);
}

std::string compositor::plain() const {
  return prepared_->assemble(prepared_->texts.plain(), 1);
}

std::string overlay_box(const model::seal& sealed, std::string_view descriptor) {
  std::string out;
  media::append_emsg(out, timing_of(sealed, box_kind::overlay), {{"touchline.overlay", descriptor}});
  return out;
}

void append_viewer_box(std::string& out, const model::seal& sealed, std::string_view viewer_json) {
  media::append_emsg(out, timing_of(sealed, box_kind::viewer), {{"touchline.viewer", viewer_json}});
}

}  // namespace touchline::overlay
