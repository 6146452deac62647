#include "overlay/descriptors.h"

#include <absl/strings/str_cat.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "overlay/input/catalogue.h"
#include "overlay/input/sponsors.h"
#include "overlay/layers.h"
#include "overlay/match/match_clock.h"
#include "overlay/match/players.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::overlay {
namespace {

using incident_list = google::protobuf::RepeatedPtrField<incident>;
using texts_by_book = std::map<const phrasebook*, std::string>;

std::string incident_members(const match_state& state, const model::catalogue& choices,
                             const incident& action) {
  const auto player_members = [&](const std::string& key, const std::string& id) {
    return fmt::format(R"(,"{}":{}{})", key, util::dump(id),
                       name_member(state, choices, key + "_name", id, players_side(action)));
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

void append_incident(texts_by_book& texts, std::string_view before, const match_state& state,
                     const model::catalogue& choices, const incident& action) {
  const std::string members = incident_members(state, choices, action);
  for (auto& [book, text] : texts) {
    fmt::format_to(std::back_inserter(text), R"({}{{{},"text":{}}})", before, members,
                   book->at(phrase_key(action)));
  }
}

void append_list(texts_by_book& texts, const char* key, const match_state& state,
                 const model::catalogue& choices, const incident_list& list) {
  for (auto& [book, text] : texts) {
    absl::StrAppend(&text, ",\"", key, "\":[");
  }
  for (int index = 0; index < list.size(); ++index) {
    append_incident(texts, index == 0 ? "" : ",", state, choices, list.Get(index));
  }
  for (auto& [book, text] : texts) {
    text += ']';
  }
}

std::string score_members(const model::catalogue& choices, const match_state& state) {
  std::string members =
      fmt::format(R"("score":{{"home":{},"away":{}}})", state.home().goals(), state.away().goals());
  if (const util::json teams = teams_json(choices); !teams.empty()) {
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

std::string standing_members(const model::catalogue& choices, const model::seal& sealed,
                             const match_state& state) {
  std::string members = fmt::format(R"("feed_seq":{},{})", sealed.feed_seq(), score_members(choices, state));
  if (state.has_period()) {
    members += fmt::format(R"(,"period":"{}","clock_s":{})", period_state::kind_Name(state.period().name()),
                           clock_s(state.period(), sealed.time_ms()));
  }
  if (state.period().seq() != 0) {
    members += fmt::format(R"(,"period_seq":{})", state.period().seq());
  }
  return members + shootout_members(state);
}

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
                        sealed.time_ms(), match.choices().pixels() ? R"(,"compositor":"pixels")" : "")),
      sponsors_(sponsor_members(match, sealed)) {
  const model::catalogue& choices = match.choices();
  match_state state;
  if (!state.ParseFromString(sealed.figures())) {
    log::error("a seal's figures cannot be read", {{"match", match.name()}, {"segment", sealed.number()}});
  }
  standing_ = standing_members(choices, sealed, state);
  for (const std::string& stats : choices.stats()) {
    stats_.push_back(stats);
    layers_.push_back(layer_json(state, choices, stats));
  }
  phrased_.try_emplace(&phrasebook_for("en"));
  for (const std::string& language : choices.languages()) {
    languages_.push_back(util::dump(language));
    books_.push_back(&phrasebook_for(language));
    phrased_.try_emplace(books_.back());
  }
  if (state.has_period()) {
    for (auto& [book, text] : phrased_) {
      text = R"(,"period_text":)" + book->at(period_state::kind_Name(state.period().name()));
    }
  }
  append_list(phrased_, "events", state, choices, state.incidents());
  if (!state.substitutions().empty()) {
    append_list(phrased_, "substitutions", state, choices, state.substitutions());
  }
  if (!state.kicks().empty()) {
    for (auto& [book, text] : phrased_) {
      text += R"(,"shootout_text":)" + book->at("shootout");
    }
    append_list(phrased_, "kicks", state, choices, state.kicks());
  }
  if (!state.banners().empty()) {
    append_incident(phrased_, R"(,"banner":)", state, choices, state.banners(0));
  }
  if (state.tracking() != live) {
    tracking_ = tracking_status_Name(state.tracking());
  }
}

std::string descriptors::of(combination choice) const {
  const phrasebook* book = books_.at(choice.language);
  const std::string& stats = stats_.at(choice.stats);
  std::string descriptor = absl::StrCat(
      head_, R"(,"plain":false,"language":)", languages_[choice.language], R"(,"stats":)", util::dump(stats),
      ",",
      choice.sponsor == no_sponsor ? absl::string_view(R"("sponsor":null)") : sponsors_.at(choice.sponsor),
      ",", standing_, phrased_.at(book), R"(,"layer":)", layers_[choice.stats]);
  if (const auto title = book->find(layer_kind(stats)); title != book->end()) {
    absl::StrAppend(&descriptor, R"(,"title":)", title->second);
  }
  if (!tracking_.empty() && needs_tracking(stats)) {
    absl::StrAppend(&descriptor, R"(,"tracking":")", tracking_, R"(","tracking_text":)",
                    book->at("no_tracking"));
  }
  descriptor += '}';
  return descriptor;
}

std::string descriptors::plain() const {
  return absl::StrCat(head_, R"(,"plain":true,)", standing_, phrased_.at(&phrasebook_for("en")), "}");
}

std::string plain_standing(const model::match_info& match, const model::seal& sealed) {
  match_state state;
  state.ParseFromString(sealed.figures());
  return absl::StrCat(R"({"plain":true,)", standing_members(match.choices(), sealed, state), "}");
}

std::string result_json(const model::match_info& match) {
  match_state state;
  if (match.result().empty() || !state.ParseFromString(match.result())) {
    return util::dump({{"ended", match.ended_ms() != 0}});
  }
  return absl::StrCat(R"({"ended":true,)", score_members(match.choices(), state), shootout_members(state),
                      "}");
}

}  // namespace touchline::overlay
