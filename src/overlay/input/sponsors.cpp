#include "overlay/input/sponsors.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "overlay/input/catalogue.h"
#include "overlay/input/labels.h"
#include "overlay/input/packages.h"
#include "packages/rotation.h"
#include "util/bytes.h"

namespace touchline::overlay {
namespace {

using util::json;

/// Every seal carries the records, to etcd and to every edge.
constexpr std::size_t max_records_bytes = std::size_t{32} << 10;
constexpr int max_packages = 16;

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

/// Adds the name too, if need be.
model::sponsor& record_named(model::catalogue& choices, const std::string& name) {
  if (!index_of(choices, name)) {
    choices.add_sponsors(name);
    choices.set_added_sponsors(choices.added_sponsors() + 1);
  }
  model::sponsor& record = record_at(choices, index_of(choices, name).value_or(0));
  record.set_name(name);
  return record;
}

bool names_package(const model::catalogue& choices, std::string_view name) {
  const model::sponsor* record = find_record(choices, name);
  return record != nullptr && record->has_package();
}

sponsor_edit name_taken(const std::string& name, const char* kind) {
  return {409, fmt::format("{} is the name of a {} in this match. Use another.", excerpt(name), kind)};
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

std::optional<std::uint32_t> index_of(const model::catalogue& choices, std::string_view name) {
  const auto found = std::find(choices.sponsors().begin(), choices.sponsors().end(), name);
  return found == choices.sponsors().end() ? std::nullopt
                                           : std::optional<std::uint32_t>(found - choices.sponsors().begin());
}

std::optional<combination> shown_combination(const model::catalogue& choices, const model::seal& sealed,
                                             segment_number number, combination chosen,
                                             const session_claims& session, country_code country,
                                             packages::last_turn& turn) {
  const std::uint32_t original_count = choices.sponsors_size() - choices.added_sponsors();
  const auto running = [&](std::uint16_t index) {
    const model::sponsor* record = find_record(sealed.sponsors(), index);
    return record != nullptr ? !record->withdrawn() : index < original_count;
  };
  if (find_package(choices, chosen.sponsor) != nullptr) {
    const auto rotation = std::ranges::find(sealed.rotations(), chosen.sponsor, &model::rotation::package);
    if (rotation != sealed.rotations().end()) {
      const std::uint16_t sponsor =
          packages::sponsor_shown(*rotation, choices, session, country, number, turn);
      chosen.sponsor = running(sponsor) ? sponsor : no_sponsor;
    } else if (find_record(sealed.sponsors(), chosen.sponsor) == nullptr) {  // it is newer than the seal
      chosen.sponsor = no_sponsor;
    }
  } else {
    turn = {};
  }
  if (chosen.sponsor == no_sponsor || running(chosen.sponsor)) {
    return chosen;
  }
  for (int index = 0; index < choices.sponsors_size(); ++index) {
    chosen.sponsor = static_cast<std::uint16_t>(index);
    if (running(chosen.sponsor) && find_package(choices, index) == nullptr &&
        session.sponsors.allows(choices.sponsors(index))) {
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

const model::package* find_package(const model::catalogue& choices, std::uint32_t index) {
  const model::sponsor* record = find_record(choices.sponsor_records(), index);
  return record != nullptr && record->has_package() ? &record->package() : nullptr;
}

bool has_sponsors(const model::catalogue& choices) {
  return choices.sponsors_size() >
         std::ranges::count_if(choices.sponsor_records(), [](const model::sponsor& each) {
           return each.withdrawn() || each.has_package();
         });
}

bool may_choose(const model::catalogue& choices, std::uint32_t index,
                absl::FunctionRef<bool(std::string_view)> allows) {
  const auto is_allowed = [&](std::uint32_t each) {
    return allows(choices.sponsors(static_cast<int>(each)));
  };
  const model::package* package = find_package(choices, index);
  return is_allowed(index) || (package != nullptr && std::ranges::any_of(package->entries(), is_allowed,
                                                                         &model::package_entry::sponsor));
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

std::string sponsors_json(const model::match_info& match, absl::FunctionRef<bool(std::string_view)> allows,
                          bool ad_free) {
  json listed = json::object();
  json allowed = json::array();
  for (int index = 0; index < match.choices().sponsors_size(); ++index) {
    const model::sponsor* record = find_record(match.choices().sponsor_records(), index);
    if (record == nullptr || !record->withdrawn()) {
      listed[match.choices().sponsors(index)] =
          record == nullptr ? json::object() : details_json(match.name(), *record);
      if (record != nullptr && record->has_package()) {
        listed[record->name()]["package"] = true;
      }
      if (may_choose(match.choices(), index, allows)) {
        allowed.push_back(match.choices().sponsors(index));
      }
    }
  }
  json shown{{"sponsors", listed}, {"allowed", allowed}};
  if (ad_free || !has_sponsors(match.choices())) {
    shown["none_allowed"] = true;
  }
  return util::dump(shown);
}

sponsor_edit put_sponsor(model::catalogue& choices, const std::string& name, std::string_view body) {
  if (!is_name(name)) {
    return {400, fmt::format("A sponsor's id must be {}.", name_rule.allowed)};
  }
  if (names_package(choices, name)) {
    return name_taken(name, "package");
  }
  const bool is_new = !index_of(choices, name);
  model::sponsor& record = record_named(choices, name);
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
  if (!index || names_package(choices, name)) {
    return no_such_sponsor(name);
  }
  model::sponsor& record = record_at(choices, *index);
  record.Clear();
  record.set_index(*index);
  record.set_withdrawn(true);
  return {204};
}

sponsor_edit put_package(model::catalogue& choices, const std::string& name, std::string_view body) {
  if (!is_name(name)) {
    return {400, fmt::format("A package's id must be {}.", name_rule.allowed)};
  }
  const bool is_new = !index_of(choices, name);
  if (!is_new && !names_package(choices, name)) {
    return name_taken(name, "sponsor");
  }
  if (is_new &&
      std::ranges::count_if(choices.sponsor_records(), &model::sponsor::has_package) == max_packages) {
    return {422, fmt::format("A match has up to {} packages, withdrawn ones included. Change one of those.",
                             max_packages)};
  }
  model::package package;
  bool unknown_sponsor = false;
  if (std::string error = read_package(choices, body, package, unknown_sponsor); !error.empty()) {
    return {unknown_sponsor ? 422 : 400, std::move(error)};
  }
  model::sponsor& record = record_named(choices, name);
  const int status = is_new || record.withdrawn() ? 201 : 200;
  record.clear_withdrawn();
  *record.mutable_package() = std::move(package);
  return check_size(choices, status);
}

sponsor_edit withdraw_package(model::catalogue& choices, const std::string& name) {
  if (!names_package(choices, name)) {
    return {404, fmt::format("The match has no package {}. Check the name.", excerpt(name))};
  }
  model::sponsor& record = record_named(choices, name);
  record.mutable_package()->Clear();
  record.set_withdrawn(true);
  return {204};
}

sponsor_edit set_logo(model::catalogue& choices, const std::string& name, const std::string& hash) {
  const auto index = index_of(choices, name);
  if (!index || is_withdrawn(choices, *index) || names_package(choices, name)) {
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
