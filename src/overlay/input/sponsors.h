// Sponsors that are added, changed and withdrawn while a match runs.
//
// A catalogue's list of sponsors only grows, so an index in a session or a receipt keeps its meaning. Each
// sponsor that an operator has touched also has a record in `sponsor_records`, and every seal carries a copy
// of those. What a segment shows therefore depends on its seal alone, however old a node's catalogue is.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "model/types.h"
#include "packages/last_turn.h"
#include "util/json.h"

namespace touchline::overlay {

using sponsor_records = google::protobuf::RepeatedPtrField<model::sponsor>;

/// The combination that segment `number` shows a viewer, and whose sponsor earns the impression. If the
/// chosen sponsor is withdrawn in this seal, or was added after it, that is the first remaining one that the
/// session allows. Nothing if there is none: the viewer gets plain. Of a package it is whoever's turn it is,
/// or no_sponsor.
std::optional<combination> shown_combination(const model::catalogue& choices, const model::seal& sealed,
                                             segment_number number, combination chosen,
                                             const session_claims& session, country_code country,
                                             packages::last_turn& turn);

std::optional<std::uint32_t> index_of(const model::catalogue& choices, std::string_view name);
/// Null for a sponsor that is as the match was created with it: a bare name.
const model::sponsor* find_record(const sponsor_records& records, std::uint32_t index);
/// Null also if there is no such sponsor.
const model::sponsor* find_record(const model::catalogue& choices, std::string_view name);
bool is_withdrawn(const model::catalogue& choices, std::uint32_t index);
/// Null unless that is a package's index.
const model::package* find_package(const model::catalogue& choices, std::uint32_t index);
/// Whether any sponsor has not been withdrawn.
bool has_sponsors(const model::catalogue& choices);
/// A package may be chosen by whoever is allowed it or any of its sponsors.
bool may_choose(const model::catalogue& choices, std::uint32_t index,
                absl::FunctionRef<bool(std::string_view)> allows);

/// Its text, colour, click and the path of its logo: those that it has.
util::json details_json(std::string_view match, const model::sponsor& record);
/// `{"sponsors": {NAME: details}}`, of the sponsors that have not been withdrawn, and `"allowed": [NAME]`,
/// those of them that the caller may choose. `"none_allowed": true` says that the caller may choose no
/// sponsor.
std::string sponsors_json(const model::match_info& match, absl::FunctionRef<bool(std::string_view)> allows,
                          bool ad_free = false);

struct sponsor_edit {
  int status = 200;   // 201 if it adds a sponsor; from 400, the catalogue must be thrown away
  std::string error;  // the cause and the mend
};

/// Adds the sponsor, or brings it back, with the body's text, colour and click. Its logo stays.
sponsor_edit put_sponsor(model::catalogue& choices, const std::string& name, std::string_view body);
sponsor_edit withdraw_sponsor(model::catalogue& choices, const std::string& name);
/// The body is as in packages.h.
sponsor_edit put_package(model::catalogue& choices, const std::string& name, std::string_view body);
sponsor_edit withdraw_package(model::catalogue& choices, const std::string& name);
/// An empty hash removes the logo.
sponsor_edit set_logo(model::catalogue& choices, const std::string& name, const std::string& hash);

constexpr std::size_t max_logo_bytes = std::size_t{1} << 20;
/// The media type, from the bytes themselves. Empty unless they are PNG, JPEG, GIF, WebP or SVG.
std::string_view logo_type(std::string_view bytes);
/// Its size and its type.
sponsor_edit check_logo(const std::string& image);

}  // namespace touchline::overlay
