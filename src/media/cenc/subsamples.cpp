#include "media/cenc/subsamples.h"

#include <algorithm>

#include "media/box_writer.h"
#include "media/fragment_flags.h"
#include "media/unsupported.h"

namespace touchline::media::cenc {
namespace {

constexpr std::size_t max_clear_bytes = 0xffff;
constexpr std::uint32_t has_subsamples = 0x2;
/// Its size, type, flags and count.
constexpr std::size_t senc_header_bytes = 16;
constexpr std::size_t trun_offset_at = 8;

std::size_t entry_bytes(const subsample_map& map) {
  require(map.size() <= max_subsamples, "a picture has more than 42 slices");
  return 2 + (6 * map.size());
}

void write_senc(std::string& out, const sample_table& table, bool whole) {
  append_box(out, "senc", [&] {
    append_number(out, whole ? 0 : has_subsamples, 4);
    append_number(out, table.size(), 4);
    for (const subsample_map& map : std::span(table).first(whole ? 0 : table.size())) {
      append_number(out, map.size(), 2);
      for (const subsample& each : map) {
        append_number(out, each.clear_bytes, 2);
        append_number(out, each.protected_bytes, 4);
      }
    }
  });
}

/// `out` starts with the `moof` box. Entries of no bytes need neither sizes nor an offset.
void write_table(std::string& out, const sample_table& table) {
  const bool whole = table.front().empty();
  if (!whole) {
    append_box(out, "saiz", [&] {
      append_number(out, 0, 5);  // no flags, and no default size
      append_number(out, table.size(), 4);
      for (const subsample_map& map : table) {
        append_number(out, entry_bytes(map), 1);
      }
    });
    append_box(out, "saio", [&] {
      append_number(out, 1, 8);  // no flags, and one entry
      append_number(out, out.size() + 4 + senc_header_bytes, 4);
    });
  }
  write_senc(out, table, whole);
}

void copy_traf(std::string& out, std::string_view traf, std::vector<std::size_t>& offset_fields) {
  while (const auto child = take_box(traf)) {
    out += child->whole;
    if (child->type == "trun") {
      offset_fields.push_back(out.size() - child->content.size() + trun_offset_at);
    }
  }
}

void read_senc(std::string_view senc, sample_table& table) {
  field_reader fields(senc);
  const bool whole = (fields.u32() & has_subsamples) == 0;
  const std::uint32_t count = fields.u32();
  require(table.size() + count <= max_samples, "it has too many samples");
  for (std::uint32_t index = 0; index < count && !fields.overran(); ++index) {
    for (subsample& each : table.emplace_back(whole ? 0 : fields.number(2))) {
      each = {fields.number(2), fields.u32()};
    }
  }
  require(!fields.overran() && fields.rest().empty(),
          "its samples have IVs of their own, which cbcs does not use");
}

}  // namespace

std::map<std::uint32_t, sample_table> read_tables(std::string_view segment) {
  std::map<std::uint32_t, sample_table> tables;
  while (const auto top = take_box(segment)) {
    for (std::string_view rest = top->type == "moof" ? top->content : "";
         const auto child = take_box(rest);) {
      if (const std::string_view senc = child->type == "traf" ? find_box(child->content, {"senc"}) : "";
          !senc.empty()) {
        read_senc(senc, tables[field_reader(find_box(child->content, {"tfhd"})).skip(4).u32()]);
      }
    }
  }
  return tables;
}

void append(subsample_map& map, subsample next) {
  if (!map.empty() && map.back().protected_bytes == 0) {
    next.clear_bytes += map.back().clear_bytes;
    map.pop_back();
  }
  for (; next.clear_bytes > max_clear_bytes; next.clear_bytes -= max_clear_bytes) {
    map.push_back({max_clear_bytes, 0});
  }
  map.push_back(next);
}

bool is_table(std::string_view box_type) {
  return box_type == "senc" || box_type == "saiz" || box_type == "saio";
}

std::string add_tables(std::string_view head, std::span<const sample_table> tables) {
  const box moof = take_box(head).value();
  std::string out;
  std::vector<std::size_t> offset_fields;
  append_box(out, "moof", [&] {
    for (std::string_view rest = moof.content; const auto child = take_box(rest);) {
      if (child->type != "traf") {
        out += child->whole;
        continue;
      }
      append_box(out, "traf", [&] {
        copy_traf(out, child->content, offset_fields);
        if (!tables.front().empty()) {
          write_table(out, tables.front());
        }
      });
      tables = tables.subspan(1);
    }
  });
  for (const std::size_t at : offset_fields) {
    add_to_u32(out, at, out.size() - moof.whole.size());
  }
  return std::move(out.append(head));
}

}  // namespace touchline::media::cenc
