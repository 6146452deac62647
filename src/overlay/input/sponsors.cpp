#include "overlay/input/sponsors.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "overlay/input/catalogue.h"
#include "overlay/input/labels.h"
#include "util/bytes.h"

namespace touchline::overlay {
namespace {

using util::json;

/// Every seal carries the records, to etcd and to every edge.
constexpr std::size_t max_records_bytes = std::size_t{32} << 10;

std::optional<std::uint32_t> index_of(const model::catalogue& choices, std::string_view name) {
  const auto found = std::find(choices.sponsors().begin(), choices.sponsors().end(), name);
  return found == choices.sponsors().end() ? std::nullopt
                                           : std::optional<std::uint32_t>(found - choices.sponsors().begin());
}

template <class Records>
auto position_of(Records& records, std::uint32_t index) {
  return std::partition_point(records.begin(), records.end(),
                              [index](const model::sponsor& each) { return each.index() < index; });
}

/// Adds the record if need be, in order of index.
model::sponsor& record_at(model::catalogue& choices, std::uint32_t index) {
  sponsor_records& records = *choices.mutable_sponsor_records();
  if (find_record(records, index) == nullptr) {
    const auto place = position_of(records, index) - records.begin();
    model::sponsor& added = *records.Add();
    added.set_index(index);
    added.set_name(choices.sponsors(static_cast<int>(index)));
    std::rotate(records.pointer_begin() + place, records.pointer_end() - 1, records.pointer_end());
  }
  return *position_of(records, index);
}

sponsor_edit no_such_sponsor(const std::string& name) {
  return {404, fmt::format("The match has no sponsor {}. Check the name, or PUT the sponsor first.",
                           excerpt(name))};
}

sponsor_edit check_size(const model::catalogue& choices, int status) {
  std::size_t bytes = 0;
  for (const model::sponsor& record : choices.sponsor_records()) {
    bytes += record.ByteSizeLong();
  }
  if (bytes > max_records_bytes || std::cmp_greater(choices.sponsors_size(), max_catalogue_entries)) {
    return {422, fmt::format("A match has up to {} sponsors, whose text and links come to at most {} KiB. "
                             "Shorten them, or withdraw a sponsor.",
                             max_catalogue_entries, max_records_bytes >> 10)};
  }
  return {status};
}

}  // namespace

std::optional<combination> shown_combination(const model::catalogue& choices, const model::seal& sealed,
                                             combination chosen,
                                             absl::FunctionRef<bool(std::uint16_t sponsor)> allowed) {
  const std::uint32_t original_count = choices.sponsors_size() - choices.added_sponsors();
  const auto running = [&](std::uint16_t index) {
    const model::sponsor* record = find_record(sealed.sponsors(), index);
    return record != nullptr ? !record->withdrawn() : index < original_count;
  };
  if (running(chosen.sponsor)) {
    return chosen;
  }
  for (int index = 0; index < choices.sponsors_size(); ++index) {
    chosen.sponsor = static_cast<std::uint16_t>(index);
    if (running(chosen.sponsor) && allowed(chosen.sponsor)) {
      return chosen;
    }
  }
  return std::nullopt;
}

const model::sponsor* find_record(const sponsor_records& records, std::uint32_t index) {
  const auto found = position_of(records, index);
  return found != records.end() && found->index() == index ? &*found : nullptr;
}

const model::sponsor* find_record(const model::catalogue& choices, std::string_view name) {
  const auto index = index_of(choices, name);
  return index ? find_record(choices.sponsor_records(), *index) : nullptr;
}

bool is_withdrawn(const model::catalogue& choices, std::uint32_t index) {
  const model::sponsor* record = find_record(choices.sponsor_records(), index);
  return record != nullptr && record->withdrawn();
}

json details_json(std::string_view match, const model::sponsor& record) {
  const std::string logo =
      fmt::format("/v1/matches/{}/sponsors/{}/logo?v={}", match, util::percent_encoded(record.name()),
                  util::to_hex(record.logo_hash()));
  return texts_json({{"text", record.text()},
                     {"colour", record.colour()},
                     {"click", record.click()},
                     {"logo", record.logo_hash().empty() ? "" : logo}});
}

std::string sponsors_json(const model::match_info& match, absl::FunctionRef<bool(std::string_view)> allows) {
  json listed = json::object();
  json allowed = json::array();
  for (int index = 0; index < match.choices().sponsors_size(); ++index) {
    const model::sponsor* record = find_record(match.choices().sponsor_records(), index);
    if (record == nullptr || !record->withdrawn()) {
      listed[match.choices().sponsors(index)] =
          record == nullptr ? json::object() : details_json(match.name(), *record);
      if (allows(match.choices().sponsors(index))) {
        allowed.push_back(match.choices().sponsors(index));
      }
    }
  }
  return util::dump({{"sponsors", listed}, {"allowed", allowed}});
}

sponsor_edit put_sponsor(model::catalogue& choices, const std::string& name, std::string_view body) {
  if (!is_name(name)) {
    return {400, fmt::format("A sponsor's id must be {}.", name_rule.allowed)};
  }
  const bool is_new = !index_of(choices, name);
  if (is_new) {
    choices.add_sponsors(name);
    choices.set_added_sponsors(choices.added_sponsors() + 1);
  }
  model::sponsor& record = record_at(choices, index_of(choices, name).value_or(0));
  record.set_name(name);
  const int status = is_new || record.withdrawn() ? 201 : 200;
  record.clear_withdrawn();
  record.clear_text();
  record.clear_colour();
  record.clear_click();
  const json object = body.empty() ? json::object() : util::parse_json(body).value_or(nullptr);
  const std::string error = first_error(
      {object.is_object() ? "" : "a sponsor must be a JSON object, but " + why_not_an_object(body),
       check_keys(object, "a sponsor", {"text", "colour", "click"}),
       read_text(object, "text", name_rule, *record.mutable_text()),
       read_text(object, "colour", colour_rule, *record.mutable_colour()),
       read_text(object, "click", link_rule, *record.mutable_click())});
  return error.empty() ? check_size(choices, status) : sponsor_edit{400, error};
}

sponsor_edit withdraw_sponsor(model::catalogue& choices, const std::string& name) {
  const auto index = index_of(choices, name);
  if (!index) {
    return no_such_sponsor(name);
  }
  model::sponsor& record = record_at(choices, *index);
  record.Clear();
  record.set_index(*index);
  record.set_withdrawn(true);
  return {204};
}

sponsor_edit set_logo(model::catalogue& choices, const std::string& name, const std::string& hash) {
  const auto index = index_of(choices, name);
  if (!index || is_withdrawn(choices, *index)) {
    return no_such_sponsor(name);
  }
  record_at(choices, *index).set_logo_hash(hash);
  return check_size(choices, hash.empty() ? 204 : 200);
}

sponsor_edit check_logo(const std::string& image) {
  if (image.size() > max_logo_bytes) {
    return {413,
            fmt::format("A logo or a crest is at most {} KiB. Send a smaller one.", max_logo_bytes >> 10)};
  }
  if (logo_type(image).empty()) {
    return {422, "The body is not a PNG, JPEG, GIF, WebP or SVG image. Send the file's bytes as they are."};
  }
  return {};
}

std::string_view logo_type(std::string_view bytes) {
  if (bytes.starts_with("\x89PNG\r\n\x1A\n")) {
    return "image/png";
  }
  if (bytes.starts_with("\xFF\xD8\xFF")) {
    return "image/jpeg";
  }
  if (bytes.starts_with("GIF87a") || bytes.starts_with("GIF89a")) {
    return "image/gif";
  }
  if (bytes.starts_with("RIFF") && bytes.find("WEBP") == 8) {
    return "image/webp";
  }
  const bool svg =
      bytes.find("<svg") != std::string_view::npos && bytes.find("<html") == std::string_view::npos;
  return svg ? "image/svg+xml" : "";
}

}  // namespace touchline::overlay
