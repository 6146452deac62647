#include "media/cenc/key_groups.h"

#include <utility>
#include <vector>

#include "media/box_writer.h"
#include "media/cenc/encryption.h"
#include "media/fragment_flags.h"

namespace touchline::media::cenc {
namespace {

/// In the content of both `trun` and `saio`.
constexpr std::size_t offset_at = 8;
constexpr std::uint32_t first_group_of_fragment = 0x10001;

void append_group(std::string& out, std::string_view senc, const model::content_key& key) {
  field_reader fields(senc);
  const bool is_picture = fields.u32() != 0;  // only those have subsamples
  const std::string entry = key_description(key, is_picture);
  append_box(out, "sbgp", [&] {
    append_number(out, 0, 4);
    out += "seig";
    append_number(out, 1, 4);
    append_number(out, fields.u32(), 4);
    append_number(out, first_group_of_fragment, 4);
  });
  append_box(out, "sgpd", [&] {
    append_number(out, version_1, 4);
    out += "seig";
    append_number(out, entry.size(), 4);
    append_number(out, 1, 4);
    out += entry;
  });
}

/// `out` starts with the copy of `moof`.
void copy_traf(std::string& out, std::string_view traf, const box& moof,
               std::vector<std::size_t>& run_offsets) {
  while (const auto child = take_box(traf)) {
    const std::size_t moved = out.size() - static_cast<std::size_t>(child->whole.data() - moof.whole.data());
    out += child->whole;
    const std::size_t field = out.size() - child->content.size() + offset_at;
    if (child->type == "trun") {
      run_offsets.push_back(field);
    } else if (child->type == "saio") {
      add_to_u32(out, field, moved);
    }
  }
}

std::string with_key(const box& moof, const model::content_key& key, bool with_systems) {
  std::string out;
  std::vector<std::size_t> run_offsets;
  append_box(out, "moof", [&] {
    for (std::string_view rest = moof.content; const auto child = take_box(rest);) {
      if (child->type != "traf") {
        out += child->whole;
        continue;
      }
      append_box(out, "traf", [&] {
        copy_traf(out, child->content, moof, run_offsets);
        if (const std::string_view senc = find_box(child->content, {"senc"}); !senc.empty()) {
          append_group(out, senc, key);
        }
      });
    }
    for (const model::drm_signal& signal : key.signals()) {
      out += with_systems ? signal.pssh() : "";
    }
  });
  for (const std::size_t field : run_offsets) {
    add_to_u32(out, field, out.size() - moof.whole.size());
  }
  return out;
}

}  // namespace

std::string name_key(std::string_view segment, const model::content_key& key, bool starts) {
  std::string out;
  while (const auto top = take_box(segment)) {
    if (top->type == "moof") {
      out += with_key(*top, key, std::exchange(starts, false));
    } else {
      out += top->whole;
    }
  }
  return out;
}

}  // namespace touchline::media::cenc
