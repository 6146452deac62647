#include "overlay/descriptors.h"

#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include "overlay/catalogue.h"
#include "overlay/layers.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::overlay {
namespace {

std::string published_members(const incident& happening) {
  std::string members = fmt::format(R"("seq":{},"time":{},"type":"{}")", happening.seq(), happening.time_ms(),
                                    incident::kind_Name(happening.type()));
  if (happening.type() == incident::retract) {
    return absl::StrCat(members, R"(,"ref":)", happening.ref());
  }
  members += fmt::format(R"(,"team":"{}")", side_name(happening.team()));
  if (happening.has_player()) {
    members += R"(,"player":)" + util::dump(happening.player());
  }
  if (happening.has_colour()) {
    members += R"(,"colour":)" + util::dump(happening.colour());
  }
  return members;
}

const char* phrase_key(const incident& happening) {
  if (happening.type() == incident::goal) {
    return "goal";
  }
  if (happening.type() == incident::card) {
    if (happening.colour() == "yellow") {
      return "yellow_card";
    }
    return happening.colour() == "red" ? "red_card" : "card";
  }
  if (!happening.has_cancels()) {
    return "correction";
  }
  return happening.cancels() == incident::goal ? "goal_retracted" : "card_retracted";
}

}  // namespace

descriptors::descriptors(const model::match_info& match, const model::seal& sealed)
    : choices_(match.choices()),
      head_(fmt::format(R"({{"match":{},"segment":{},"time":{})", util::dump(match.name()), sealed.number(),
                        sealed.time_ms())) {
  match_state state;
  if (!state.ParseFromString(sealed.figures())) {
    log::error("a seal's figures cannot be read", {{"match", match.name()}, {"segment", sealed.number()}});
  }
  standing_ = fmt::format(R"("feed_seq":{},"score":{{"home":{},"away":{}}})", sealed.feed_seq(),
                          state.home().goals(), state.away().goals());
  for (const std::string& stats : choices_.stats()) {
    layers_.push_back(layer_json(state, stats));
  }
  events_.try_emplace(&phrasebook_for("en"));
  for (const std::string& language : choices_.languages()) {
    books_.push_back(&phrasebook_for(language));
    events_.try_emplace(books_.back());
  }
  for (const incident& happening : state.incidents()) {
    const std::string members = published_members(happening);
    for (auto& [book, list] : events_) {
      absl::StrAppend(&list, list.empty() ? "{" : ",{", members, R"(,"text":)",
                      book->at(phrase_key(happening)), "}");
    }
  }
}

std::string descriptors::of(combination choice) const {
  const phrasebook* book = books_[choice.language];
  std::string descriptor =
      absl::StrCat(head_, R"(,"plain":false,)", choice_members(choices_, choice), ",", standing_,
                   R"(,"events":[)", events_.at(book), R"(],"layer":)", layers_[choice.stats]);
  if (const auto title = book->find(layer_kind(choices_.stats(choice.stats))); title != book->end()) {
    absl::StrAppend(&descriptor, R"(,"title":)", title->second);
  }
  descriptor += '}';
  return descriptor;
}

std::string descriptors::plain() const {
  return absl::StrCat(head_, R"(,"plain":true,)", standing_, R"(,"events":[)",
                      events_.at(&phrasebook_for("en")), "]}");
}

}  // namespace touchline::overlay
