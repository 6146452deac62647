#include "edge/cdn/shared_object.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "admin/numbers.h"
#include "admin/routes.h"
#include "util/bytes.h"

namespace touchline::edge {
namespace {

/// What is misread here is caught when the path is spelled again.
template <class Number>
Number number_in(std::string_view text) {
  return static_cast<Number>(admin::parse_number(text).value_or(0));
}

/// `c` and a packed combination, or `a` and a first slot and its creatives; then `b` for the clean base, and
/// `e` if the bands are encrypted.
std::string form_of(const shared_object& object) {
  const render::source_key& source = object.source;
  std::string form;
  if (object.variant) {
    form = fmt::format("c{}", object.variant->packed());
  } else if (source.ads) {
    form = fmt::format("a{}-{}", source.ads.first_slot, fmt::join(source.ads.shown(), "-"));
  }
  return form.append(source.clean ? "b" : "").append(source.encrypts_bands ? "e" : "");
}

void read_form(std::string_view form, shared_object& into) {
  const auto take_last = [&form](char flag) {
    const bool has = form.ends_with(flag);
    form.remove_suffix(has ? 1 : 0);
    return has;
  };
  into.source.encrypts_bands = take_last('e');
  into.source.clean = take_last('b');
  if (form.starts_with('c')) {
    into.variant = combination::unpack(number_in<std::uint64_t>(form.substr(1)));
  } else if (form.starts_with('a')) {
    const std::vector<std::string> numbers =
        absl::StrSplit(absl::string_view(form.data(), form.size()).substr(1), absl::MaxSplits('-', 2));
    ad_window& ads = into.source.ads;
    ads.first_slot = number_in<std::uint8_t>(numbers.front());
    for (const std::string& each : std::span(numbers).subspan(1)) {
      ads.creatives.at(ads.count++) = number_in<creative_id>(each);
    }
  }
}

}  // namespace

shared_object shared_object::of(const model::seal& sealed, const render::source_key& source,
                                std::optional<combination> variant) {
  shared_object named{source, variant,
                      static_cast<std::uint32_t>(util::stable_hash(sealed.base_hash(), sealed.sealed_ms()))};
  named.source.boxes_only = false;
  return named;
}

std::optional<shared_object> shared_object::parse(std::string_view path) {
  const admin::path_parts parts = admin::split_path(path);
  if (parts.size() != 6 && parts.size() != 7) {
    return std::nullopt;
  }
  const std::string_view file = parts[parts.size() - 1];
  shared_object found{
      .source = {number_in<match_id>(parts[2]), number_in<segment_number>(file.substr(0, file.find('.'))),
                 number_in<track_id>(parts[4])},
      .tag = number_in<std::uint64_t>(parts[3]),
      .init = file.ends_with(".mp4")};
  if (parts.size() == 7 && !found.init) {
    read_form(parts[5], found);
  }
  return found.path() == path ? std::optional(found) : std::nullopt;
}

std::string shared_object::path() const {
  const std::string form = form_of(*this);
  return fmt::format("{}{}/{}/{}/{}{}{}.{}", shared_route_prefix, source.match, tag, source.track, form,
                     form.empty() ? "" : "/", source.sequence, init ? "mp4" : "m4s");
}

}  // namespace touchline::edge
