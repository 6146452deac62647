#include "origin/archive/bucket_shelf.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <thread>

#include "auth/downloader.h"
#include "media/xml.h"
#include "origin/archive/circuit_breaker.h"
#include "util/modules.h"
#include "util/text_file.h"

namespace touchline::origin {
namespace {

namespace xml = media::xml;

constexpr long read_timeout_ms = 5000;
constexpr long write_timeout_ms = 30'000;
/// That of a message between nodes.
constexpr std::size_t max_object_bytes = std::size_t{16} << 20;
/// S3 turns a few requests away in ordinary use, and asks that they be repeated.
constexpr int max_repeats = 2;
constexpr std::chrono::milliseconds first_pause{50};

/// S3's own name for a failure. Empty if it gave none.
std::string error_code_in(const std::string& body) {
  std::string code;
  error_of([&] {
    const xml::document failure = xml::parse(body);
    code = xml::content(xml::last_child(xmlDocGetRootElement(failure.get()), "Code")).substr(0, 64);
  });
  return code;
}

bool may_pass(const auth::download_answer& answer) {
  return answer.status == 307 || answer.status == 429 || answer.status / 100 == 5 ||
         (answer.status == 400 && error_code_in(answer.body) == "RequestTimeout");
}

/// A signed request leaves its own server only under TLS.
bool may_follow(const std::string& url, const std::string& location) {
  return location.starts_with("https://") ||
         location.starts_with(url.substr(0, url.find('/', url.find("//") + 2) + 1));
}

std::string body_of(auth::download_answer answer) {
  if (answer.status / 100 != 2) {
    const std::string code = error_code_in(answer.body);
    throw std::runtime_error(
        fmt::format("the bucket answered {}{}{}", answer.status, code.empty() ? "" : " ", code));
  }
  return std::move(answer.body);
}

/// Signature Version 4 leaves a tilde as it is.
std::string query_escaped(std::string_view text) {
  return absl::StrReplaceAll(util::percent_encoded(text), {{"%7E", "~"}});
}

/// With its slash.
std::string folder_above(const std::string& name) {
  return name.substr(0, name.rfind('/', name.size() - 2) + 1);
}

class bucket_shelf final : public shelf {
 public:
  bucket_shelf(cluster::archive_settings settings, const std::string& cluster_id)
      : settings_(std::move(settings)), root_(cluster_id + "/") {}

  [[nodiscard]] shared_bytes get(const archive::item& blob) const override {
    auth::download_answer answer = call("GET", root_ + bucket_path(blob), {}, false);
    return answer.status == 404 && error_code_in(answer.body) == "NoSuchKey"
               ? nullptr
               : share(body_of(std::move(answer)));
  }

  [[nodiscard]] std::set<std::string> list(const archive::item& page) const override {
    const std::string folder = folder_of(page, page.page());
    std::set<std::string> hashes;
    visit_objects(folder, [&](const std::string& name, bool is_empty) {
      if (auto hash = util::from_hex(name.substr(folder.size())); hash && !is_empty) {
        hashes.insert(*std::move(hash));
      }
      return true;
    });
    return hashes;
  }

  void put(const archive::item& blob, std::string_view bytes) const override {
    body_of(call("PUT", root_ + bucket_path(blob), bytes));
  }

  void erase_pages(const archive::item& first, page_number end) const override {
    const std::string from = folder_of(first, first.page());
    std::string failure;
    visit_objects(folder_above(from), [&, until = folder_of(first, end)](const std::string& name,
                                                                         bool /*is_empty*/) {
      if (name >= from && name < until) {
        auth::download_answer answer = call("DELETE", name);
        failure = std::max(failure, error_of([&] { body_of(std::move(answer)); }));  // the rest need not wait
      }
      return name < until;
    });
    if (!failure.empty()) {
      throw std::runtime_error(failure);
    }
  }

 private:
  [[nodiscard]] std::string folder_of(archive::item match, page_number page) const {
    match.set_page(page);
    match.clear_hash();
    return root_ + bucket_path(match);
  }

  /// In the order of their names, for as long as `visit` gives true.
  void visit_objects(const std::string& folder,
                     const std::function<bool(const std::string& name, bool is_empty)>& visit) const {
    std::string resume;
    std::set<std::string> tokens;
    for (bool more = true; more;) {
      // libcurl 7.88 signs the query as it is given, so it must be in order and escaped.
      const xml::document listing = xml::parse(
          body_of(call("GET", fmt::format("?{}list-type=2&prefix={}", resume, query_escaped(folder)))));
      xmlNode* result = xmlDocGetRootElement(listing.get());
      const auto require = [this](bool holds) {
        if (!holds) {
          throw std::runtime_error(settings_.url + " does not list its objects as a bucket does");
        }
      };
      require(xml::is_named(result, "ListBucketResult"));
      for (xmlNode* object : xml::children(result, "Contents")) {
        const std::string name = xml::content(xml::last_child(object, "Key"));
        require(name.starts_with(folder));
        if (!visit(name, xml::content(xml::last_child(object, "Size")) == "0")) {
          return;
        }
      }
      // A page may be empty and still have more after it, so only its token says where to go on.
      more = xml::content(xml::last_child(result, "IsTruncated")) == "true";
      const std::string token = xml::content(xml::last_child(result, "NextContinuationToken"));
      require(!more || (!token.empty() && tokens.insert(token).second));
      resume = "continuation-token=" + query_escaped(token) + "&";
    }
  }

  /// It is read for each request, so that a new key needs no restart.
  [[nodiscard]] std::string credentials() const {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(util::read_line(settings_.credentials_file), absl::MaxSplits(':', 1));
    const std::string key(absl::StripAsciiWhitespace(parts.first));
    const std::string secret(absl::StripAsciiWhitespace(parts.second));
    if (key.empty() || secret.empty()) {
      throw std::runtime_error(
          fmt::format("{} must hold ACCESS_KEY:SECRET", std::string(settings_.credentials_file)));
    }
    return key + ":" + secret;
  }

  /// Reads share their threads with the disk's, so they must not wait for a bucket that is silent.
  [[nodiscard]] auth::download_answer exchange(const auth::download_request& request, bool must_go) const {
    static const auto& loaded = util::load_module<auth::downloader>("downloader", "url under [archive]");
    const auto began = std::chrono::steady_clock::now();
    if (!breaker_.try_begin(must_go, began)) {
      throw std::runtime_error("the bucket has stopped answering");
    }
    bool answered = false;
    const absl::Cleanup end = [&] { breaker_.end(answered, began, std::chrono::steady_clock::now()); };
    auth::download_answer answer = loaded.exchange(request);
    answered = true;
    return answer;
  }

  [[nodiscard]] auth::download_answer call(const char* method, const std::string& target,
                                           std::string_view body = {}, bool must_go = true) const {
    auth::download_request request{.url = settings_.url + "/" + target,
                                   .ca_file = settings_.ca_file,
                                   .body = std::string(body),
                                   .headers = {"Content-Type: application/octet-stream",
                                               "x-amz-content-sha256: " + util::to_hex(util::sha256(body))},
                                   .method = method,
                                   .s3_region = settings_.region,
                                   .s3_credentials = credentials(),
                                   .timeout_ms = body.empty() ? read_timeout_ms : write_timeout_ms,
                                   .max_bytes = max_object_bytes};
    auth::download_answer answer = exchange(request, must_go);
    for (int repeat = 0; repeat < max_repeats && may_pass(answer); ++repeat) {
      if (answer.status == 307 && may_follow(request.url, answer.location)) {
        request.url = answer.location;
      } else {
        std::this_thread::sleep_for(first_pause * (1 << repeat));
      }
      answer = exchange(request, must_go);
    }
    return answer;
  }

  cluster::archive_settings settings_;
  std::string root_;
  mutable circuit_breaker breaker_;
};

}  // namespace

std::shared_ptr<const shelf> open_bucket(const cluster::archive_settings& settings,
                                         const std::string& cluster_id) {
  return settings.url.empty() ? nullptr : std::make_shared<bucket_shelf>(settings, cluster_id);
}

}  // namespace touchline::origin
