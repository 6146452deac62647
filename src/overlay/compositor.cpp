#include "overlay/compositor.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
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

/// This call stands for a video encoder. Its cost is the point: never cache, split or shorten it.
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

  [[nodiscard]] std::string prove(const std::string& descriptor) const {
    if (parts.empty()) {
      return transform(*base, descriptor, cost);
    }
    std::string listed;
    for (const slice& each : parts) {
      listed += listed.empty() ? "" : ",";
      listed +=
          proofs->get(descriptor, each.index, [&] { return transform(each.bytes, descriptor, each.rounds); });
    }
    return listed;
  }

  [[nodiscard]] std::string assemble(const std::string& descriptor, const std::string& proof) const {
    const std::initializer_list<media::text_frame> frames = {{"touchline.overlay", descriptor},
                                                             {"touchline.proof", proof}};
    std::string out;
    out.reserve(media::emsg_size(frames) + base->size());
    media::append_emsg(out, timing, frames);
    out += *base;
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

std::string compositor::composite(combination choice) const {
  const std::string descriptor = prepared_->texts.of(choice);
  return prepared_->assemble(descriptor, prepared_->prove(descriptor));
}

std::string compositor::plain() const {
  const std::string descriptor = prepared_->texts.plain();
  return prepared_->assemble(descriptor, transform(*prepared_->base, descriptor, 1));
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
