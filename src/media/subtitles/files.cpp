#include "media/subtitles/files.h"

#include <algorithm>
#include <array>
#include <deque>

#include "media/box_writer.h"
#include "media/container.h"
#include "media/fragment_builder.h"
#include "media/fragment_flags.h"
#include "media/subtitles/ttml.h"
#include "media/subtitles/webvtt.h"
#include "media/unsupported.h"

namespace touchline::media {
namespace {

constexpr const char* damaged = "its fMP4 boxes are damaged";
constexpr std::string_view png_signature = "\x89PNG";

bool is_webvtt_sample(std::string_view sample) {
  const auto first = take_box(sample);
  return first && (first->type == "vttc" || first->type == "vtte" || first->type == "vtta");
}

bool is_ttml_sample(std::string_view sample) {
  constexpr std::size_t prologue_bytes = 4096;
  return sample.substr(0, 8).find('<') != std::string_view::npos &&
         sample.substr(0, prologue_bytes).find("http://www.w3.org/ns/ttml") != std::string_view::npos;
}

/// `fragment` starts with the `moof` box.
void read_traf(std::string_view fragment, std::string_view traf, const init_info& init, cue_list& into) {
  field_reader header(find_box(traf, {"tfhd"}));
  const std::uint64_t defaults = header.u32();
  header.skip(4 + width_if(defaults & has_description_index));
  const std::uint64_t usual_duration =
      (defaults & has_default_duration) != 0 ? header.u32() : init.default_sample_duration;
  const std::uint64_t usual_size = header.number(width_if(defaults & has_default_size));
  field_reader start(find_box(traf, {"tfdt"}));
  const bool wide = start.u32() >= version_1;
  std::uint64_t time = start.number(wide ? 8 : 4);
  field_reader data(find_box(fragment, {"mdat"}));
  while (const auto run = take_box(traf)) {
    field_reader fields(run->type == "trun" ? run->content : "");
    const std::uint64_t flags = fields.u32();
    const std::uint32_t count = fields.u32();
    data = (flags & has_data_offset) != 0 ? field_reader(fragment).skip(fields.u32()) : data;
    require(count <= max_cues_a_file, damaged);
    for (std::uint32_t index = 0; index < count; ++index) {
      const std::uint64_t end = time + ((flags & has_durations) != 0 ? fields.u32() : usual_duration);
      const std::uint64_t size = (flags & has_sizes) != 0 ? fields.u32() : usual_size;
      fields.skip(width_if(flags & has_sample_flags) + width_if(flags & has_composition_offsets));
      const std::string_view sample = data.rest().substr(0, size);
      require(!fields.overran() && !data.skip(size).overran(), damaged);
      read_subtitle_sample(sample, {to_millis(time, init.timescale), to_millis(end, init.timescale)}, into);
      time = end;
    }
  }
}

void append_text_box(std::string& out, std::string_view type, std::string_view content) {
  append_box(out, type, [&] { out += content; });
}

/// One whose content is all fields of 32 bits.
void append_word_box(std::string& out, std::string_view type, std::initializer_list<std::uint64_t> words) {
  append_box(out, type, [&] { append_words(out, words); });
}

void append_minf(std::string& out) {
  append_word_box(out, "nmhd", {0});
  append_box(out, "dinf", [&] {
    append_box(out, "dref", [&] {
      append_words(out, {0, 1});
      append_word_box(out, "url ", {1});
    });
  });
  append_box(out, "stbl", [&] {
    append_box(out, "stsd", [&] {
      append_words(out, {0, 1});
      append_box(out, "wvtt", [&] {
        append_words(out, {0, 1});
        append_text_box(out, "vttC", "WEBVTT");
      });
    });
    for (const char* empty_table : {"stts", "stsc", "stco"}) {
      append_word_box(out, empty_table, {0, 0});
    }
    append_word_box(out, "stsz", {0, 0, 0});
  });
}

std::string sample_at(millis time_ms, std::span<const model::cue> cues) {
  std::string sample;
  for (const model::cue& cue : cues) {
    if (cue.start_ms() <= time_ms && time_ms < cue.end_ms()) {
      append_box(sample, "vttc", [&] {
        if (!cue.settings().empty()) {
          append_text_box(sample, "sttg", cue.settings());
        }
        append_text_box(sample, "payl", cue.text());
      });
    }
  }
  if (sample.empty()) {
    append_text_box(sample, "vtte", "");
  }
  return sample;
}

}  // namespace

bool is_subtitle_file(std::string_view bytes) {
  const std::string_view samples = find_box(bytes, {"mdat"});
  if (!samples.empty()) {
    return (is_webvtt_sample(samples) || is_ttml_sample(samples)) &&
           identify(bytes) == container::fmp4_segment;
  }
  const container kind = identify(bytes);
  return kind == container::webvtt || (kind == container::unknown && is_ttml(bytes));
}

void read_subtitle_sample(std::string_view sample, time_span when, cue_list& into) {
  if (!is_webvtt_sample(sample) && !sample.empty()) {
    read_ttml(sample.substr(0, sample.find(png_signature)), when, into);  // any pictures follow the document
    return;
  }
  while (const auto cue = take_box(sample)) {
    into.add(when, find_box(cue->whole, {"vttc", "payl"}), find_box(cue->whole, {"vttc", "sttg"}));
  }
}

cue_list read_subtitle_file(std::string_view bytes, const init_info& init) {
  const container kind = identify(bytes);
  if (kind == container::webvtt) {
    return read_webvtt(bytes);
  }
  cue_list list;
  if (kind != container::fmp4_segment) {
    read_ttml(bytes, {}, list);
    return list;
  }
  require(init.timescale != 0, "it has no initialisation segment");
  for (std::string_view rest = bytes; const auto top = take_box(rest); bytes = rest) {
    if (top->type == "moof") {
      read_traf(bytes, find_box(top->content, {"traf"}), init, list);
    }
  }
  return list;
}

std::string webvtt_init() {
  constexpr std::uint64_t one = 0x10000;          // in 16.16 bits
  constexpr std::uint64_t matrix_end = 1U << 30;  // 1 in 2.30 bits
  constexpr std::uint64_t undetermined_language = 0x55c40000;
  std::string out;
  append_text_box(out, "ftyp", std::string_view("iso6\0\0\0\0iso6dash", 16));
  append_box(out, "moov", [&] {
    append_word_box(out, "mvhd", {0,   0, 0, 1000, 0,          one, one << 8, 0, 0, one, 0, 0, 0,
                                  one, 0, 0, 0,    matrix_end, 0,   0,        0, 0, 0,   0, 2});
    append_box(out, "trak", [&] {
      append_word_box(out, "tkhd",
                      {3, 0, 0, 1, 0, 0, 0, 0, 0, 0, one, 0, 0, 0, one, 0, 0, 0, matrix_end, 0, 0});
      append_box(out, "mdia", [&] {
        append_word_box(out, "mdhd", {0, 0, 0, 1000, 0, undetermined_language});
        append_box(out, "hdlr", [&] { out.append(8, '\0').append("text").append(13, '\0'); });
        append_box(out, "minf", [&] { append_minf(out); });
      });
    });
    append_box(out, "mvex", [&] { append_word_box(out, "trex", {0, 1, 1, 0, 0, 0}); });
  });
  return out;
}

std::string webvtt_fragment(std::span<const model::cue> cues, time_span when, std::uint32_t sequence) {
  // Samples neither overlap nor leave holes, so one ends wherever a cue starts or ends.
  std::set<millis> ends{when.end_ms};
  for (const model::cue& cue : cues) {
    ends.insert({std::clamp(cue.start_ms(), when.start_ms, when.end_ms),
                 std::clamp(cue.end_ms(), when.start_ms, when.end_ms)});
  }
  ends.erase(when.start_ms);
  std::deque<std::string> samples;
  sample_run run{.track_id = 1, .decode_time = static_cast<std::uint64_t>(when.start_ms)};
  for (millis from_ms = when.start_ms; const millis until_ms : ends) {
    run.samples.emplace_back(samples.emplace_back(sample_at(from_ms, cues)));
    run.durations.push_back(until_ms - std::exchange(from_ms, until_ms));
  }
  return build_fragment(sequence, std::array{run});
}

}  // namespace touchline::media
