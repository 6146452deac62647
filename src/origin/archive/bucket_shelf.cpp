#include "origin/archive/bucket_shelf.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "auth/downloader.h"
#include "media/xml.h"
#include "util/files.h"
#include "util/modules.h"

namespace touchline::origin {
namespace {

namespace xml = media::xml;

constexpr long read_timeout_ms = 5000;
constexpr long write_timeout_ms = 30'000;
/// That of a message between nodes.
constexpr std::size_t max_object_bytes = std::size_t{16} << 20;

class bucket_shelf final : public shelf {
 public:
  bucket_shelf(cluster::archive_settings settings, const std::string& cluster_id)
      : settings_(std::move(settings)), root_(cluster_id + "/") {}

  [[nodiscard]] shared_bytes get(const archive::item& blob) const override {
    return share(call("GET", "/" + root_ + shelf_path(blob)));
  }

  void put(const archive::item& blob, std::string_view bytes) const override {
    static_cast<void>(call("PUT", "/" + root_ + shelf_path(blob), bytes));
  }

  void erase_before(match_id match, page_number first_kept) const override {
    const std::string folder = fmt::format("{}{}/", root_, match);
    const std::string end = root_ + shelf_path(archive::item_at(match, first_kept));
    for (bool more = true; more;) {
      // libcurl 7.88 signs the query as it is given, so it must be in order and escaped.
      const xml::document listing =
          xml::parse(call("GET", "/?list-type=2&prefix=" + absl::StrReplaceAll(folder, {{"/", "%2F"}})));
      xmlNode* result = xmlDocGetRootElement(listing.get());
      if (!xml::is_named(result, "ListBucketResult")) {
        throw std::runtime_error(settings_.url + " does not list its objects as a bucket does");
      }
      for (xmlNode* object : xml::children(result, "Contents")) {
        const std::string name = xml::content(xml::last_child(object, "Key"));
        if (!name.starts_with(folder) || name >= end) {
          return;
        }
        static_cast<void>(call("DELETE", "/" + name));
      }
      more = xml::content(xml::last_child(result, "IsTruncated")) == "true";
    }
  }

 private:
  [[nodiscard]] std::string call(const char* method, const std::string& target,
                                 std::string_view body = {}) const {
    static const auto& loaded = util::load_module<auth::downloader>("downloader", "url under [archive]");
    return loaded.download({.url = settings_.url + target,
                            .ca_file = settings_.ca_file,
                            .body = std::string(body),
                            .headers = {"Content-Type: application/octet-stream",
                                        "x-amz-content-sha256: " + util::to_hex(util::sha256(body))},
                            .method = method,
                            .s3_region = settings_.region,
                            .s3_credentials = std::string(
                                absl::StripAsciiWhitespace(util::read_file(settings_.credentials_file))),
                            .timeout_ms = body.empty() ? read_timeout_ms : write_timeout_ms,
                            .max_bytes = max_object_bytes});
  }

  cluster::archive_settings settings_;
  std::string root_;
};

}  // namespace

std::shared_ptr<const shelf> open_bucket(const cluster::archive_settings& settings,
                                         const std::string& cluster_id) {
  return settings.url.empty() ? nullptr : std::make_shared<bucket_shelf>(settings, cluster_id);
}

}  // namespace touchline::origin
