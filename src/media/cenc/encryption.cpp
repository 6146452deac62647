#include "media/cenc/encryption.h"

#include <algorithm>
#include <array>

#include "media/box_writer.h"
#include "media/cenc/encrypted_input.h"
#include "media/fragment_flags.h"
#include "media/h264/avc_track.h"
#include "media/h264/slices.h"
#include "media/hevc/configuration.h"
#include "media/hevc/slices.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "media/video_track.h"

namespace touchline::media::cenc {
namespace {

constexpr std::size_t entry_list_header_bytes = 8;
constexpr std::size_t nal_length_bytes = 4;
constexpr std::uint32_t scheme_version = 0x10000;

enum class content : std::uint8_t { picture, sound, other };

content content_of(std::string_view trak) {
  const std::string_view handler = field_reader(find_box(trak, {"mdia", "hdlr"})).skip(8).rest().substr(0, 4);
  if (handler == "vide" || handler == "auxv" || handler == "pict") {
    return content::picture;
  }
  return handler == "soun" ? content::sound : content::other;
}

/// Slices of the Extended profile, and of further layers or views.
bool is_unusual_slice(std::string_view nal) {
  constexpr std::array types{2, 3, 4, 19, 20, 21};
  return std::ranges::count(types, static_cast<int>(h264::type_of(nal))) > 0;
}

using header_measure = std::function<std::size_t(std::string_view nal)>;

header_measure clear_bytes_for(std::string_view trak) {
  std::string_view entries =
      field_reader(find_box(trak, {"mdia", "minf", "stbl", "stsd"})).skip(entry_list_header_bytes).rest();
  const box entry = take_box(entries).value_or(box{});
  const std::optional<video_codec> codec = video_codec_of(entry.type);
  require(codec.has_value(), "its pictures are neither H.264 nor HEVC");
  require(entries.empty(), "a track has several sample descriptions");
  if (codec == video_codec::hevc) {
    return [known = hevc::read_configuration(configuration_of(entry))](std::string_view nal) {
      // Dolby Vision wraps the slices of a second layer in this type, and they would pass clear.
      require(static_cast<int>(hevc::type_of(nal)) != 63, "it has layers or views");
      return hevc::is_slice(nal) ? hevc::read_slice_header(nal, known).bytes : nal.size();
    };
  }
  return [known = h264::read_configuration(configuration_of(entry))](std::string_view nal) {
    require(!is_unusual_slice(nal), "it has data partitions, layers or views");
    return h264::is_slice(nal) ? h264::slice_header_bytes(nal, known) : nal.size();
  };
}

void append_scheme(std::string& out, std::string_view format, content kind, const model::content_key& key) {
  append_box(out, "frma", [&] { out += format; });
  append_box(out, "schm", [&] {
    append_number(out, 0, 4);
    out += "cbcs";
    append_number(out, scheme_version, 4);
  });
  append_box(out, "schi", [&] {
    append_box(out, "tenc", [&] {
      append_number(out, version_1, 4);
      out += key_description(key, kind == content::picture);
    });
  });
}

void append_protected_entries(std::string& out, std::string_view stsd, content kind,
                              const model::content_key& key) {
  out += stsd.substr(0, entry_list_header_bytes);
  std::string_view entries = field_reader(stsd).skip(entry_list_header_bytes).rest();
  while (const auto entry = take_box(entries)) {
    append_box(out, kind == content::picture ? "encv" : "enca", [&] {
      out += entry->content;
      append_box(out, "sinf", [&] { append_scheme(out, entry->type, kind, key); });
    });
  }
}

void append_protected_trak(std::string& out, std::string_view trak, const model::content_key& key) {
  const content kind = content_of(trak);
  if (kind == content::other) {
    out += trak;
    return;
  }
  copy_boxes(out, trak, "mdia", [&](std::string_view mdia) {
    copy_boxes(out, mdia, "minf", [&](std::string_view minf) {
      copy_boxes(out, minf, "stbl", [&](std::string_view stbl) {
        copy_boxes(out, stbl, "stsd",
                   [&](std::string_view stsd) { append_protected_entries(out, stsd, kind, key); });
      });
    });
  });
}

}  // namespace

sample_mapper::sample_mapper(std::string_view init) {
  require(schemes_of(init).empty(), "it is encrypted already");
  for (std::string_view rest = find_box(init, {"moov"}); const auto child = take_box(rest);) {
    if (child->type != "trak") {
      continue;
    }
    const content kind = content_of(child->content);
    const bool is_new =
        tracks_
            .try_emplace(field_after_dates(find_box(child->content, {"tkhd"})), kind != content::other,
                         kind == content::picture ? clear_bytes_for(child->content) : header_measure())
            .second;
    require(is_new, "two of its tracks have one id");
  }
  require(!tracks_.empty(), "it is not fragmented MP4, or no initialisation segment came before it");
}

std::optional<subsample_map> sample_mapper::map(std::uint32_t track_id, std::string_view sample) const {
  const auto found = tracks_.find(track_id);
  require(found != tracks_.end(), "it has a track that its initialisation segment lacks");
  const auto& [encrypted, clear_bytes_of] = found->second;
  if (!encrypted) {
    return std::nullopt;
  }
  subsample_map map;
  for (const std::string_view nal : h264::split_sample(clear_bytes_of ? sample : "")) {
    const std::size_t clear_bytes = clear_bytes_of(nal);
    append(map, {nal_length_bytes + clear_bytes, nal.size() - clear_bytes});
  }
  return map;
}

std::string encrypt_segment(std::string_view init, std::string_view segment, const cipher_key& secret) {
  const sample_mapper mapper(init);
  cbcs_cipher cipher(secret);
  return protect_samples(segment, [&](std::uint32_t track_id, std::span<char> sample) {
    auto map = mapper.map(track_id, {sample.data(), sample.size()});
    if (map) {
      cipher.apply(sample, *map);
    }
    return map;
  });
}

std::string decrypt_segment(std::string_view segment, const cipher_key& secret) {
  const std::map<std::uint32_t, sample_table> tables = read_tables(segment);
  std::map<std::uint32_t, std::size_t> samples_read;
  cbcs_cipher cipher(secret, cbcs_cipher::direction::decrypt);
  return protect_samples(segment,
                         [&](std::uint32_t track_id, std::span<char> sample) -> std::optional<subsample_map> {
                           if (const auto table = tables.find(track_id); table != tables.end()) {
                             const std::size_t index = samples_read[track_id]++;
                             require(index < table->second.size(), "its senc box lacks a sample");
                             cipher.apply(sample, table->second[index]);
                           }
                           return std::nullopt;
                         });
}

std::string key_description(const model::content_key& key, bool is_picture) {
  std::string out;
  append_number(out, is_picture ? 0x10 | skipped_video_blocks : 0, 2);
  append_number(out, 1, 1);  // samples are protected
  append_number(out, 0, 1);  // and have no IVs of their own
  out += key.id();
  append_number(out, key.iv().size(), 1);
  out += key.iv();
  return out;
}

std::string protect_init(std::string_view init, const model::content_key& key) {
  std::string out;
  copy_boxes(out, init, "moov", [&](std::string_view moov) {
    copy_boxes(out, moov, "trak", [&](std::string_view trak) { append_protected_trak(out, trak, key); });
    for (const model::drm_signal& signal : key.signals()) {
      out += signal.pssh();
    }
  });
  return out;
}

std::optional<std::string> check_encryptable(std::string_view init, std::optional<std::string_view> segment) {
  try {
    const sample_mapper mapper(init);
    if (segment) {
      protect_samples(*segment, [&mapper](std::uint32_t track_id, std::span<char> sample) {
        return mapper.map(track_id, {sample.data(), sample.size()});
      });
    }
    return std::nullopt;
  } catch (const unsupported& cause) {
    return std::string("This match is protected, and this video cannot be encrypted: ") + cause.what() +
           ". Send H.264 or HEVC in fMP4, as `touchline ingest` does.";
  }
}

}  // namespace touchline::media::cenc
