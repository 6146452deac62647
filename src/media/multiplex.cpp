#include "media/multiplex.h"

#include <algorithm>

#include "media/box_writer.h"
#include "media/fmp4.h"

namespace touchline::media {
namespace {

/// Where the track's id is in the content of a `tkhd` box.
std::size_t id_offset(std::string_view tkhd) {
  return field_reader(tkhd).number(1) == 1 ? 20 : 12;
}

std::uint32_t id_of(std::string_view trak) {
  const std::string_view tkhd = find_box(trak, {"tkhd"});
  return field_reader(tkhd).skip(id_offset(tkhd)).u32();
}

/// Copies each child, unless `replace` has dealt with it.
template <class Replace>
void copy_children(std::string& out, std::string_view children, const Replace& replace) {
  while (const auto child = take_box(children)) {
    if (!replace(*child)) {
      out += child->whole;
    }
  }
}

void write_trak(std::string& out, std::string_view trak) {
  constexpr std::uint64_t enabled_in_movie = 3;  // a muxer enables only its first track of each kind
  copy_children(out, trak, [&out](const box& child) {
    if (child.type != "tkhd" || child.content.size() < id_offset(child.content) + 4) {
      return child.type == "tref";
    }
    std::string header(child.content);
    set_number(header, 1, enabled_in_movie, 3);
    set_number(header, id_offset(header), separate_track_id, 4);
    append_box(out, "tkhd", [&] { out += header; });
    return true;
  });
}

void write_mvex(std::string& out, std::string_view mvex, std::uint32_t id) {
  copy_children(out, mvex, [&](const box& child) {
    field_reader fields(child.content);
    if (child.type == "trex" && fields.skip(4).u32() == id) {
      append_box(out, "trex", [&] {
        append_number(out, separate_track_id, 8);  // after the version and flags
        out += fields.rest();
      });
    }
    return child.type == "trex" || child.type == "trep";
  });
}

std::string init_of(std::string_view multiplex, std::string_view trak) {
  std::string out;
  const auto replace_in_moov = [&](const box& child) {
    if (child.content.data() == trak.data()) {
      append_box(out, "trak", [&] { write_trak(out, trak); });
    } else if (child.type == "mvex") {
      append_box(out, "mvex", [&] { write_mvex(out, child.content, id_of(trak)); });
    }
    return child.type == "trak" || child.type == "mvex";
  };
  copy_children(out, multiplex, [&](const box& top) {
    if (top.type == "moov") {
      append_box(out, "moov", [&] { copy_children(out, top.content, replace_in_moov); });
    }
    return top.type != "ftyp";
  });
  return out;
}

}  // namespace

std::vector<separate_init> split_init(std::string_view multiplex) {
  if (!read_init(multiplex)) {
    return {};  // which bounds the tracks, each of which costs a pass over all
  }
  std::vector<separate_init> inits;
  for (std::string_view rest = find_box(multiplex, {"moov"}); const auto child = take_box(rest);) {
    const std::string_view kind =
        field_reader(find_box(child->content, {"mdia", "hdlr"})).skip(8).rest().substr(0, 4);
    if (child->type == "trak" && (kind == "vide" || kind == "soun") && id_of(child->content) != 0) {
      inits.push_back({id_of(child->content), kind == "vide", init_of(multiplex, child->content)});
    }
  }
  std::ranges::stable_partition(inits, &separate_init::video);
  return inits;
}

}  // namespace touchline::media
