#include "overlay/input/events.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "overlay/input/event_content.h"
#include "overlay/input/event_register.h"
#include "overlay/input/event_spelling.h"
#include "overlay/input/event_time.h"
#include "overlay/input/labels.h"
#include "overlay/input/plain_frame.h"
#include "util/json.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

/// Whole numbers lose their fraction, so that 4.0 and 4 are one value.
void normalise_numbers(json& value) {
  if (value.is_structured()) {
    for (json& child : value) {
      normalise_numbers(child);
    }
  } else if (value.is_number_float()) {
    const auto number = value.get<double>();
    if (number == std::trunc(number) && std::abs(number) <= static_cast<double>(max_exact_integer)) {
      value = number < 0 ? json(static_cast<std::int64_t>(number)) : json(static_cast<std::uint64_t>(number));
    }
  }
}

void sort_members(json& value) {
  if (!value.is_structured()) {
    return;
  }
  std::for_each(value.begin(), value.end(), sort_members);
  using member = json::object_t::value_type;
  if (auto* members = value.get_ptr<json::object_t*>();
      members != nullptr && !std::ranges::is_sorted(*members, {}, &member::first)) {
    std::vector<std::pair<std::string, json>> sorted(std::make_move_iterator(members->begin()),
                                                     std::make_move_iterator(members->end()));
    std::ranges::sort(sorted, {}, &std::pair<std::string, json>::first);
    *members = json::object_t(std::make_move_iterator(sorted.begin()), std::make_move_iterator(sorted.end()));
  }
}

std::optional<std::uint64_t> whole_member(const json& object, const char* key) {
  const auto found = object.find(key);
  if (found == object.end() || !found->is_number_unsigned() ||
      found->get<std::uint64_t>() > max_exact_integer) {
    return std::nullopt;
  }
  return found->get<std::uint64_t>();
}

std::string on_line(std::size_t number, std::string_view error) {
  return fmt::format("line {}: {}", number, error);
}

class batch_reader {
 public:
  explicit batch_reader(numbering seqs) : seqs_(seqs) {}

  /// Returns what is wrong with the line, if anything.
  std::string add(std::string_view line, std::size_t line_number) {
    if (line.size() > max_event_bytes) {
      return fmt::format("it is over {} bytes; put each event on a line of its own", max_event_bytes);
    }
    if (auto frame = seqs_ == numbering::required && !batch_.named ? parse_plain_frame(line) : std::nullopt) {
      batch_.last_sound_frame = std::max(batch_.last_sound_frame, frame->seq);
      batch_.events.push_back(*std::move(frame));
      batch_.lines.push_back(line_number);
      return {};
    }
    std::optional<json> object = util::parse_json(line);
    if (!object || !object->is_object()) {
      return fmt::format(
          "expected one JSON object on the line, but {}; write each event as {{...}} on a line of its own",
          why_not_an_object(line));
    }
    normalise_numbers(*object);
    if (std::string error = normalise_spelling(*object); !error.empty()) {
      return error;
    }
    if (std::string error = check_identity(*object); !error.empty()) {
      return error;
    }
    const std::uint64_t seq =
        batch_.named ? batch_.events.size() + 1 : whole_member(*object, "seq").value_or(0);
    if (seq == 0) {
      return R"("seq" must be a whole number from 1: the event's place in the feed. Or leave it out, and give a "source" and an "id")";
    }
    const parsed_stamp stamp = parse_stamp((*object)["time"]);
    if (!stamp.error.empty()) {
      error_status_ = stamp.status;
      return stamp.error;
    }
    (*object)["time"] = stamp.time_ms;
    const event_content content = read_content(*object);
    if (content.is_glitch) {
      batch_.glitches.emplace(seq, on_line(line_number, content.error));
    } else if (!content.error.empty()) {
      return content.error;
    } else if (content.frame) {
      batch_.last_sound_frame = std::max(batch_.last_sound_frame, seq);
    }
    auto summary = summary_of(*object);
    sort_members(*object);
    batch_.events.push_back(
        {seq, stamp.time_ms, object->dump(), std::move(summary),
         batch_.named ? object->value("amended_by", object->at("source").get<std::string>()) : ""});
    batch_.lines.push_back(line_number);
    return {};
  }

  [[nodiscard]] int error_status() const { return error_status_; }
  event_batch batch() && { return std::move(batch_); }

 private:
  std::string check_identity(json& object) {
    if (std::exchange(batch_.named, is_named(object)) != is_named(object) && !batch_.events.empty()) {
      return R"(only some events have a "source" and an "id" in place of a "seq"; give them to all or none)";
    }
    if (!batch_.named) {
      return seqs_ == numbering::if_absent ? assign_seq(object) : "";
    }
    if (object.value("amended_by", json()).is_null()) {
      object.erase("amended_by");
    }
    for (const char* key : {"source", "id", "amended_by"}) {
      if (object.contains(key) && (!object.at(key).is_string() || !is_name(object.at(key)))) {
        return fmt::format(R"("{}" must be {})", key, name_rule.allowed);
      }
    }
    return object.contains("amends") || (object.contains("revision") && !whole_member(object, "revision"))
               ? R"(to amend an event, send its id again with a higher whole number in "revision")"
               : "";
  }

  std::string assign_seq(json& object) {
    const std::uint64_t place = batch_.events.size() + 1;
    if (batch_.events.empty()) {
      numbered_ = object.contains("seq");
    }
    if (object.contains("seq") != numbered_) {
      return R"(some events have a "seq" and some have none; number all of them or none)";
    }
    if (numbered_ && whole_member(object, "seq") != place) {
      return fmt::format(R"("seq" should be {}; number the events from 1 with no gaps, or not at all)",
                         place);
    }
    object["seq"] = place;
    return {};
  }

  numbering seqs_;
  bool numbered_ = false;
  int error_status_ = 400;
  event_batch batch_;
};

}  // namespace

event_batch parse_with_glitches(std::string_view json_lines, numbering seqs) {
  batch_reader reader(seqs);
  std::size_t line_number = 0;
  for (const absl::string_view piece :
       absl::StrSplit(absl::string_view(json_lines.data(), json_lines.size()), '\n')) {
    ++line_number;
    std::string_view line(piece.data(), piece.size());
    if (line.starts_with(byte_order_mark)) {
      line.remove_prefix(byte_order_mark.size());
    }
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) {
      continue;
    }
    if (const std::string error = reader.add(line, line_number); !error.empty()) {
      return {.error = on_line(line_number, error), .status = reader.error_status()};
    }
  }
  return std::move(reader).batch();
}

event_batch parse_events(std::string_view json_lines, numbering seqs) {
  event_batch batch = parse_with_glitches(json_lines, seqs);
  if (batch.named) {
    source_list sources;
    batch = event_register().number(batch, 1, sources);
  }
  if (!batch.glitches.empty() && batch.last_sound_frame == 0) {
    return {.error = batch.glitches.begin()->second, .status = 400};
  }
  return batch;
}

std::optional<event> parse_event(std::string_view line) {
  event_batch batch = parse_events(line);
  if (batch.events.size() != 1) {
    return std::nullopt;
  }
  return std::move(batch.events.front());
}

}  // namespace touchline::overlay
