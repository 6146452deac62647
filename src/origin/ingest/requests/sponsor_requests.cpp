#include "origin/ingest/requests/sponsor_requests.h"

#include <fmt/format.h>

#include "origin/ingest/seals/seal_draft.h"
#include "overlay/input/sponsors.h"
#include "pixels/trial_drawing.h"

namespace touchline::origin {
namespace {

using catalogue_edit = std::function<overlay::sponsor_edit(model::catalogue&)>;

publish_result try_drawing(const util::json& descriptor, const shared_bytes& logo) {
  try {
    const std::string flaw = pixels::check_sponsor(descriptor, logo ? std::string_view(*logo) : "");
    return {flaw.empty() ? 200 : 422, "The sponsor has not been changed. " + flaw};
  } catch (const std::exception& failure) {
    return {503, fmt::format("This origin cannot try how the sponsor would be drawn: {}.", failure.what())};
  }
}

class sponsor_change final : public operation {
 public:
  sponsor_change(const publishing_context& context, std::string match, std::string sponsor,
                 std::vector<std::string> subjects, catalogue_edit edit,
                 std::optional<blob> logo = std::nullopt)
      : operation(context, std::move(match)),
        sponsor_(std::move(sponsor)),
        subjects_(std::move(subjects)),
        edit_(std::move(edit)),
        logo_(std::move(logo)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    model::catalogue& choices = *head.mutable_info()->mutable_choices();
    const overlay::sponsor_edit result = edit_(choices);
    const bool changes = choices.SerializeAsString() != match.video().info().choices().SerializeAsString();
    const std::string edited = subject::sponsor(sponsor_);
    const model::sponsor* record = overlay::find_record(choices, sponsor_);
    is_package_ = record != nullptr && record->has_package();
    if (has_signed(head, edited)) {
      answer(done(attempted_status_));
    } else if (!result.error.empty()) {
      answer_if_fresh({result.status, result.error});
    } else if (head.info().ended_ms() != 0) {
      answer(changes ? publish_result{409, "The match has ended, so its sponsors can no longer change."}
                     : done(result.status));
    } else if (!refuse_if_late(match, edited) &&
               take_order(head, subjects_, changes ? std::nullopt : std::optional(done(result.status))) &&
               (!changes || (can_be_drawn(choices) && (!logo_ || secure(*logo_))))) {
      attempted_status_ = result.status;
      sign_edit(head, edited);
      choices.set_revision(choices.revision() + (changes ? 1 : 0));
      commit(match.id(), replace_head(match, head), done(result.status));
    }
  }

  /// True if it is known to be. Otherwise it starts to find out. Only in a pixels match is the text ours to
  /// draw.
  bool can_be_drawn(const model::catalogue& choices) {
    const model::sponsor* record = overlay::find_record(choices, sponsor_);
    if (record == nullptr || record->withdrawn() || is_package_ || !(choices.pixels() || logo_)) {
      return true;
    }
    if (record->SerializeAsString() == drawn_) {
      if (verdict_.status != 200) {
        answer_if_fresh(verdict_);
      }
      return verdict_.status == 200;
    }
    const std::string& hash = record->logo_hash();
    if (!hash.empty() && !logo_ && stored_logo_.hash != hash) {
      context().blobs.read(hash, then([this, hash](shared_bytes bytes) {
                             stored_logo_ = {hash, std::move(bytes)};
                             if (!stored_logo_.bytes) {
                               answer({503, "This origin cannot read the sponsor's logo. Try another."});
                             }
                           }));
      return false;
    }
    util::json descriptor{{"sponsor", sponsor_}};
    if (choices.pixels()) {
      descriptor["sponsor_details"] = overlay::details_json(match_name(), *record);
    }
    compute(
        context().verifier,
        [descriptor, logo = hash.empty() ? nullptr : logo_.value_or(stored_logo_).bytes] {
          return try_drawing(descriptor, logo);
        },
        then([this, tried = record->SerializeAsString()](const publish_result& verdict) {
          drawn_ = tried;
          verdict_ = verdict;
        }));
    return false;
  }

  [[nodiscard]] publish_result done(int status) const {
    return {status, status == 204 ? ""
                                  : util::dump({{"match", match_name()},
                                                {is_package_ ? "package" : "sponsor", sponsor_}})};
  }

  std::string sponsor_;
  bool is_package_ = false;
  std::vector<std::string> subjects_;  // what it replaces
  catalogue_edit edit_;
  std::optional<blob> logo_;
  blob stored_logo_;
  std::string drawn_;  // the record that has been tried
  publish_result verdict_;
  int attempted_status_ = 0;  // of a write whose answer may have been lost
};

}  // namespace

submission change_sponsor(const publish_queue& at, std::string match, std::string sponsor,
                          std::optional<std::string> details) {
  std::vector subjects{subject::sponsor(sponsor)};
  if (!details) {
    subjects.push_back(subject::logo(sponsor));
  }
  catalogue_edit edit = [sponsor, details = std::move(details)](model::catalogue& choices) {
    return details ? overlay::put_sponsor(choices, sponsor, *details)
                   : overlay::withdraw_sponsor(choices, sponsor);
  };
  return {std::make_shared<sponsor_change>(at.context(), std::move(match), std::move(sponsor),
                                           std::move(subjects), std::move(edit)),
          lane::edits};
}

submission change_package(const publish_queue& at, std::string match, std::string package,
                          std::optional<std::string> terms) {
  std::vector subjects{subject::sponsor(package)};
  catalogue_edit edit = [package, terms = std::move(terms)](model::catalogue& choices) {
    return terms ? overlay::put_package(choices, package, *terms)
                 : overlay::withdraw_package(choices, package);
  };
  return {std::make_shared<sponsor_change>(at.context(), std::move(match), std::move(package),
                                           std::move(subjects), std::move(edit)),
          lane::edits};
}

submission change_logo(const publish_queue& at, std::string match, std::string sponsor,
                       std::optional<std::string> image) {
  const overlay::sponsor_edit checked = image ? overlay::check_logo(*image) : overlay::sponsor_edit{};
  std::optional<blob> logo;
  if (image && checked.error.empty()) {
    logo = blob::of(std::move(*image));
  }
  catalogue_edit edit = [sponsor, checked, hash = logo ? logo->hash : ""](model::catalogue& choices) {
    return checked.error.empty() ? overlay::set_logo(choices, sponsor, hash) : checked;
  };
  std::vector subjects{subject::logo(sponsor)};
  return {std::make_shared<sponsor_change>(at.context(), std::move(match), std::move(sponsor),
                                           std::move(subjects), std::move(edit), std::move(logo)),
          lane::edits};
}

}  // namespace touchline::origin
