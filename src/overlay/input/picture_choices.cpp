#include "overlay/input/picture_choices.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "overlay/input/labels.h"

namespace touchline::overlay {
namespace {

using picture_list = google::protobuf::RepeatedField<std::uint32_t>;

constexpr std::array<std::string_view, 3> picture_names{"cards", "moments", "clean"};

bool lists_picture(const picture_list& listed, picture_choice picture) {
  return std::ranges::count(listed, static_cast<std::uint32_t>(picture)) > 0;
}

std::string read_picture_list(const util::json& catalogue, const char* key, const model::catalogue& so_far,
                              picture_list& out) {
  const util::json list = catalogue.value(key, util::json::array());
  if (!list.is_array() || (list.empty() && catalogue.contains(key))) {
    return fmt::format(R"("{}" must list some of "cards", "moments" and "clean")", key);
  }
  for (const util::json& entry : list) {
    const auto picture = picture_named(entry.is_string() ? entry.get<std::string>() : "");
    if (!picture) {
      return fmt::format(R"("{}" has {}, which is not "cards", "moments" or "clean")", key, excerpt(entry));
    }
    if (lists_picture(so_far.pictures(), *picture) || lists_picture(out, *picture)) {
      return fmt::format(R"("{}" has {}, which is offered already; list it once)", key, excerpt(entry));
    }
    out.Add(static_cast<std::uint32_t>(*picture));
  }
  return {};
}

}  // namespace

std::string_view name_of(picture_choice picture) {
  return picture_names.at(static_cast<std::size_t>(picture));
}

std::optional<picture_choice> picture_named(std::string_view name) {
  const auto* const found = std::ranges::find(picture_names, name);
  return found == picture_names.end()
             ? std::nullopt
             : std::optional(static_cast<picture_choice>(found - picture_names.begin()));
}

std::string read_pictures(const util::json& catalogue, model::catalogue& out) {
  std::string error = read_picture_list(catalogue, "pictures", out, *out.mutable_pictures());
  if (catalogue.contains("ad_free_pictures") && !has_pictures(out)) {
    out.add_pictures(static_cast<std::uint32_t>(picture_choice::cards));
  }
  error = first_error(
      {error, read_picture_list(catalogue, "ad_free_pictures", out, *out.mutable_ad_free_pictures())});
  return error.empty() && has_pictures(out) && !out.pixels()
             ? R"(a choice of pictures needs "compositor": "pixels"; without that, the picture is always clean)"
             : error;
}

void write_pictures(const model::catalogue& choices, util::json& catalogue) {
  for (const auto& [key, listed] :
       {std::pair{"pictures", &choices.pictures()}, {"ad_free_pictures", &choices.ad_free_pictures()}}) {
    for (const std::uint32_t picture : *listed) {
      catalogue[key].push_back(picture_names.at(picture));
    }
  }
}

picture_choice default_picture(const model::catalogue& choices) {
  return has_pictures(choices) ? static_cast<picture_choice>(choices.pictures(0)) : picture_choice::cards;
}

bool offers(const model::catalogue& choices, picture_choice picture, bool ad_free) {
  return picture == default_picture(choices) || lists_picture(choices.pictures(), picture) ||
         (ad_free && lists_picture(choices.ad_free_pictures(), picture));
}

bool wants_clean_base(const model::catalogue& choices) {
  return offers(choices, picture_choice::moments, true) || offers(choices, picture_choice::clean, true);
}

}  // namespace touchline::overlay
