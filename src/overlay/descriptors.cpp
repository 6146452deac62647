#include "overlay/descriptors.h"

#include <absl/strings/str_cat.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <ranges>

#include "model/tracks.h"
#include "overlay/input/labels.h"
#include "overlay/input/looks.h"
#include "overlay/input/picture_choices.h"
#include "overlay/input/sponsors.h"
#include "overlay/layers.h"
#include "overlay/match/lower_thirds.h"
#include "overlay/match/match_clock.h"
#include "overlay/match/players.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::overlay {
namespace {

using incident_list = google::protobuf::RepeatedPtrField<incident>;

std::string incident_members(const match_state& state, const model::looks& looks, const incident& action) {
  const auto player_members = [&](const std::string& key, const std::string& id) {
    return fmt::format(R"(,"{}":{}{})", key, util::dump(id),
                       name_members(state, looks, key + '_', id, players_side(action)));
  };
  std::string members = fmt::format(R"("seq":{},"time":{},"type":"{}")", action.seq(), action.time_ms(),
                                    incident::kind_Name(action.type()));
  if (action.type() == incident::retract) {
    return absl::StrCat(members, R"(,"ref":)", action.ref());
  }
  members += fmt::format(R"(,"team":"{}")", side_name(action.team()));
  if (action.type() == incident::substitution) {
    return members + player_members("off", action.off()) + player_members("on", action.on());
  }
  if (action.has_player()) {
    members += player_members("player", action.player());
  }
  if (action.has_colour()) {
    members += R"(,"colour":)" + util::dump(action.colour());
  }
  if (action.type() == incident::shootout_kick) {
    members += fmt::format(R"(,"scored":{})", action.scored());
  }
  if (action.own_goal()) {
    members += R"(,"own_goal":true)";
  }
  return action.second_yellow() ? members + R"(,"second_yellow":true)" : members;
}

const char* card_phrase_key(const incident& card) {
  if (card.second_yellow()) {
    return "second_yellow";
  }
  if (card.colour() == "yellow") {
    return "yellow_card";
  }
  return card.colour() == "red" ? "red_card" : "card";
}

const char* phrase_key(const incident& action) {
  switch (action.type()) {
    case incident::goal:
      return action.own_goal() ? "own_goal" : "goal";
    case incident::shootout_kick:
      return action.scored() ? "kick_scored" : "kick_missed";
    case incident::card:
      return card_phrase_key(action);
    case incident::substitution:
      return "substitution";
    default:
      if (action.has_cancels() && action.cancels() == incident::goal && !action.replaced()) {
        return "goal_retracted";
      }
      return action.cancels() == incident::card ? "card_retracted" : "correction";
  }
}

std::string score_members(const model::match_info& match, const model::looks& looks, const phrasebook& book,
                          const match_state& state) {
  std::string members =
      fmt::format(R"("score":{{"home":{},"away":{}}})", state.home().goals(), state.away().goals());
  if (const util::json teams = teams_json(looks, match.name(), book); !teams.empty()) {
    members += R"(,"teams":)" + util::dump(teams);
  }
  return members;
}

std::string shootout_members(const match_state& state) {
  if (!state.has_shootout()) {
    return {};
  }
  const shootout_score& score = state.shootout();
  std::string members = fmt::format(R"(,"shootout":{{"home":{},"away":{}}})", score.home(), score.away());
  if (!score.home_kicks().empty() || !score.away_kicks().empty()) {
    members += fmt::format(R"(,"shootout_kicks":{{"home":[{}],"away":[{}]}})",
                           fmt::join(score.home_kicks(), ","), fmt::join(score.away_kicks(), ","));
  }
  return members;
}

std::string standing_members(const model::match_info& match, const model::seal& sealed,
                             const model::looks& looks, const phrasebook& book, const match_state& state) {
  std::string members =
      fmt::format(R"("feed_seq":{},{})", sealed.feed_seq(), score_members(match, looks, book, state));
  if (const util::json theme = theme_json(looks); !theme.empty()) {
    members += R"(,"theme":)" + util::dump(theme);
  }
  if (state.has_period()) {
    members += fmt::format(R"(,"period":"{}","clock_s":{})", period_state::kind_Name(state.period().name()),
                           clock_s(state.period(), sealed.time_ms()));
  }
  if (state.period().seq() != 0) {
    members += fmt::format(R"(,"period_seq":{})", state.period().seq());
  }
  if (!state.added().empty()) {
    members += fmt::format(R"(,"added_minutes":{})", state.added(0).minutes());
  }
  return members + shootout_members(state);
}

std::string lower_third_object(const match_state& state, const model::looks& looks,
                               const lower_third& shown) {
  if (shown.players().empty()) {
    return util::dump(texts_json({{"title", shown.title()}, {"text", shown.text()}}));
  }
  std::vector<std::string> players;
  for (const std::string& id : shown.players() | std::views::take(players_a_page)) {
    players.push_back(
        fmt::format(R"({{"id":{}{}}})", util::dump(id), name_members(state, looks, "", id, shown.team())));
  }
  return fmt::format(R"({{"team":"{}","players":[{}]}})", side_name(shown.team()), fmt::join(players, ","));
}

/// Writes the members that hold phrases, in any number of languages.
class phrased_members {
 public:
  phrased_members(const match_state& state, const model::looks& looks) : state_(state), looks_(looks) {}

  std::string in(const phrasebook& book) {
    std::string text;
    if (state_.has_period()) {
      text = R"(,"period_text":)" + book.at(period_state::kind_Name(state_.period().name()));
    }
    text += list("events", state_.incidents(), book);
    if (!state_.substitutions().empty()) {
      text += list("substitutions", state_.substitutions(), book);
    }
    if (!state_.kicks().empty()) {
      text += R"(,"shootout_text":)" + book.at("shootout") + list("kicks", state_.kicks(), book);
    }
    if (!state_.banners().empty()) {
      text += R"(,"banner":)" + object(state_.banners(0), book);
    }
    if (!state_.lower_thirds().empty()) {
      text += R"(,"lower_third":)" + lower_third_object(state_, looks_, state_.lower_thirds(0));
    }
    if (!state_.var().empty()) {
      text += R"(,"var_text":)" + book.at("var_check");
    }
    return text;
  }

 private:
  std::string object(const incident& action, const phrasebook& book) {
    std::string& members = members_[&action];
    if (members.empty()) {
      members = incident_members(state_, looks_, action);
    }
    return absl::StrCat("{", members, R"(,"text":)", book.at(phrase_key(action)), "}");
  }

  std::string list(const char* key, const incident_list& incidents, const phrasebook& book) {
    std::string text = absl::StrCat(",\"", key, "\":[");
    for (const incident& each : incidents) {
      absl::StrAppend(&text, text.back() == '[' ? "" : ",", object(each, book));
    }
    return text + ']';
  }

  const match_state& state_;
  const model::looks& looks_;
  std::map<const incident*, std::string> members_;  // those that are the same in every language
};

std::vector<std::string> sponsor_members(const model::match_info& match, const model::seal& sealed) {
  std::vector<std::string> members;
  for (const std::string& name : match.choices().sponsors()) {
    members.push_back(R"("sponsor":)" + util::dump(name));
  }
  for (const model::sponsor& record : sealed.sponsors()) {
    members.resize(std::max<std::size_t>(members.size(), record.index() + 1));
    if (!record.withdrawn()) {
      const util::json details = details_json(match.name(), record);
      members[record.index()] = R"("sponsor":)" + util::dump(record.name()) +
                                (details.empty() ? "" : R"(,"sponsor_details":)" + util::dump(details));
    }
  }
  return members;
}

}  // namespace

descriptors::descriptors(const model::match_info& match, const model::seal& sealed)
    : head_(fmt::format(R"({{"match":{},"segment":{},"time":{}{})", util::dump(match.name()), sealed.number(),
                        sealed.time_ms(),
                        model::has_bands(match.choices(), sealed, 0) ? R"(,"compositor":"pixels")" : "")),
      names_picture_(has_pictures(match.choices()) && model::without_bands(sealed, 0).empty()),
      sponsors_(sponsor_members(match, sealed)) {
  const model::catalogue& choices = match.choices();
  match_state state;
  if (!state.ParseFromString(sealed.figures())) {
    log::error("a seal's figures cannot be read", {{"match", match.name()}, {"segment", sealed.number()}});
  }
  const model::looks looks = looks_of(choices, sealed);
  for (const std::string& stats : choices.stats()) {
    stats_.push_back(stats);
    layers_.push_back(layer_json(state, looks, stats));
  }
  phrased_members phrased(state, looks);
  const auto wording_in = [&](const std::string& language) {
    wording made{.language = util::dump(language), .book = phrasebook_for(looks, language)};
    made.members = standing_members(match, sealed, looks, *made.book, state) + phrased.in(*made.book);
    return made;
  };
  std::ranges::transform(choices.languages(), std::back_inserter(wordings_), wording_in);
  plain_members_ = wording_in("en").members;
  if (state.tracking() != live) {
    tracking_ = tracking_status_Name(state.tracking());
  }
}

std::string descriptors::of(combination choice) const {
  const wording& words = wordings_.at(choice.language);
  const std::string& stats = stats_.at(choice.stats);
  std::string descriptor = absl::StrCat(
      head_, picture_member(choice.picture), R"(,"plain":false,"language":)", words.language, R"(,"stats":)",
      util::dump(stats), ",",
      choice.sponsor == no_sponsor ? absl::string_view(R"("sponsor":null)") : sponsors_.at(choice.sponsor),
      ",", words.members, R"(,"layer":)", layers_[choice.stats]);
  if (const std::string title = layer_title(*words.book, stats); !title.empty()) {
    absl::StrAppend(&descriptor, R"(,"title":)", title);
  }
  if (!tracking_.empty() && needs_tracking(stats)) {
    absl::StrAppend(&descriptor, R"(,"tracking":")", tracking_, R"(","tracking_text":)",
                    words.book->at("no_tracking"));
  }
  descriptor += '}';
  return descriptor;
}

std::string descriptors::picture_member(picture_choice picture) const {
  return names_picture_ ? fmt::format(R"(,"picture":"{}")", name_of(picture)) : "";
}

std::string descriptors::plain(picture_choice picture) const {
  return absl::StrCat(head_, picture_member(picture), R"(,"plain":true,)", plain_members_, "}");
}

std::string plain_standing(const model::match_info& match, const model::seal& sealed) {
  match_state state;
  state.ParseFromString(sealed.figures());
  const model::looks looks = looks_of(match.choices(), sealed);
  return absl::StrCat(R"({"plain":true,)",
                      standing_members(match, sealed, looks, *phrasebook_for(looks, "en"), state), "}");
}

std::string result_json(const model::match_info& match) {
  match_state state;
  if (match.result().empty() || !state.ParseFromString(match.result())) {
    return util::dump({{"ended", match.ended_ms() != 0}});
  }
  const model::looks looks = looks_of(match.choices());
  return absl::StrCat(R"({"ended":true,)", score_members(match, looks, *phrasebook_for(looks, "en"), state),
                      shootout_members(state), "}");
}

}  // namespace touchline::overlay
