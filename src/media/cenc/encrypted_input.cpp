#include "media/cenc/encrypted_input.h"

#include "media/box_writer.h"
#include "media/cenc/cbcs.h"
#include "media/cenc/drm_systems.h"

namespace touchline::media::cenc {
namespace {

constexpr std::size_t visual_fields_bytes = 78;
constexpr std::size_t audio_entry_bytes = 28;
/// Tags ride in every seal.
constexpr std::size_t max_pssh_bytes = 4096;

/// The content of its `sinf` box, or empty if it is clear.
std::string_view protection_of(const box& entry) {
  const std::size_t fields_bytes = entry.type == "encv" ? visual_fields_bytes : audio_entry_bytes;
  return entry.type.starts_with("enc")
             ? find_box(field_reader(entry.content).skip(fields_bytes).rest(), {"sinf"})
             : "";
}

std::vector<box> encrypted_entries(std::string_view init) {
  std::vector<box> found;
  for (std::string_view rest = find_box(init, {"moov"}); const auto trak = take_box(rest);) {
    std::string_view entries =
        field_reader(find_box(trak->content, {"mdia", "minf", "stbl", "stsd"})).skip(8).rest();
    while (const auto entry = take_box(entries)) {
      if (entry->type.starts_with("enc")) {
        found.push_back(*entry);
      }
    }
  }
  return found;
}

std::string_view find_pssh(std::string_view init, const drm_system& system) {
  for (std::string_view rest = find_box(init, {"moov"}); const auto child = take_box(rest);) {
    if (child->type == "pssh" && child->whole.size() <= max_pssh_bytes &&
        field_reader(child->content).skip(4).rest().starts_with(from_uuid(system.uuid))) {
      return child->whole;
    }
  }
  return {};
}

}  // namespace

box unprotected(const box& sample_entry) {
  const std::string_view original = find_box(protection_of(sample_entry), {"frma"});
  return {original.size() == 4 ? original : sample_entry.type, sample_entry.content, sample_entry.whole};
}

std::vector<std::string_view> schemes_of(std::string_view init) {
  std::vector<std::string_view> schemes;
  for (const box& entry : encrypted_entries(init)) {
    schemes.push_back(field_reader(find_box(protection_of(entry), {"schm"})).skip(4).rest().substr(0, 4));
  }
  return schemes;
}

std::vector<std::string> key_tags_of(std::string_view init) {
  const std::vector<box> entries = encrypted_entries(init);
  if (entries.empty()) {
    return {};
  }
  const std::string_view key_id = field_reader(find_box(protection_of(entries.front()), {"schi", "tenc"}))
                                      .skip(8)
                                      .rest()
                                      .substr(0, block_bytes);
  std::vector<std::string> tags;
  for (const drm_system& system : drm_systems) {
    const std::string_view pssh = find_pssh(init, system);
    if (const model::drm_signal signal = signal_of(system, key_id, std::string(pssh));
        !pssh.empty() && !signal.uri().empty()) {
      tags.push_back(key_attributes(signal, key_id));
    }
  }
  return tags;
}

void mend_table_offsets(std::string& out, std::size_t moof_at) {
  constexpr std::size_t senc_fields_bytes = 8;
  for (std::string_view rest = find_box(std::string_view(out).substr(moof_at), {"moof"});
       const auto traf = take_box(rest);) {
    const std::string_view children = traf->type == "traf" ? traf->content : "";
    const std::string_view senc = find_box(children, {"senc"});
    field_reader fields(find_box(children, {"saio"}));
    const std::size_t width = fields.number(1) == 0 ? 4 : 8;
    const bool names_type = (fields.number(3) & 1) != 0;
    if (fields.skip(names_type ? 8 : 0).u32() == 1 && fields.rest().size() == width && !senc.empty()) {
      const auto offset_of = [&out](std::string_view part) {
        return static_cast<std::size_t>(part.data() - out.data());
      };
      set_number(out, offset_of(fields.rest()), offset_of(senc) + senc_fields_bytes - moof_at, width);
    }
  }
}

}  // namespace touchline::media::cenc
