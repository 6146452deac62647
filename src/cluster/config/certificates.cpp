#include "cluster/config/certificates.h"

#include <absl/strings/ascii.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <algorithm>
#include <array>

#include <memory>
#include <stdexcept>

#include "cluster/config/settings_file.h"
#include "util/bytes.h"

namespace touchline::cluster {
namespace {

/// Valid by any host's clock, even one that has been reset to 1970 in a time zone east of Greenwich. The
/// second is RFC 5280's date for no expiry.
constexpr const char* not_before = "19690101000000Z";
constexpr const char* not_after = "99991231235959Z";

template <class T>
using owned = std::unique_ptr<T, void (*)(T*)>;

void require(bool succeeded) {
  if (!succeeded) {
    throw std::runtime_error("OpenSSL could not make a certificate");
  }
}

template <class T>
owned<T> own(T* made, void (*release)(T*)) {
  require(made != nullptr);
  return {made, release};
}

owned<EVP_PKEY> new_key() {
  return own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
}

owned<X509> unsigned_certificate(std::string_view name, EVP_PKEY* key) {
  auto made = own(X509_new(), X509_free);
  require(X509_set_version(made.get(), X509_VERSION_3) == 1);
  require(ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.get()), util::random_u64()) == 1);
  require(ASN1_TIME_set_string_X509(X509_getm_notBefore(made.get()), not_before) == 1);
  require(ASN1_TIME_set_string_X509(X509_getm_notAfter(made.get()), not_after) == 1);
  require(X509_set_pubkey(made.get(), key) == 1);
  require(X509_NAME_add_entry_by_NID(X509_get_subject_name(made.get()), NID_commonName, MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(name.data()),
                                     static_cast<int>(name.size()), -1, 0) == 1);
  return made;
}

void sign(X509* subject, X509* issuer, EVP_PKEY* issuer_key,
          std::initializer_list<std::pair<int, std::string>> extensions) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, subject, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const auto extension =
        own(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    require(X509_add_ext(subject, extension.get(), -1) == 1);
  }
  require(X509_set_issuer_name(subject, X509_get_subject_name(issuer)) == 1);
  require(X509_sign(subject, issuer_key, EVP_sha256()) > 0);
}

template <class Writer>
std::string pem(Writer write) {
  const auto memory = own(BIO_new(BIO_s_mem()), BIO_free_all);
  require(write(memory.get()) == 1);
  BUF_MEM* text = nullptr;
  BIO_get_mem_ptr(memory.get(), &text);
  return {text->data, text->length};
}

certified_key to_pem(X509* certificate, EVP_PKEY* key) {
  return {pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); }), pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key, nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

owned<BIO> reader_of(const std::string& text) {
  return own(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all);
}

}  // namespace

certified_key make_authority() {
  const auto key = new_key();
  const auto authority = unsigned_certificate("Touchline cluster authority", key.get());
  sign(authority.get(), authority.get(), key.get(),
       {{NID_basic_constraints, "critical,CA:TRUE"},
        {NID_key_usage, "critical,keyCertSign"},
        {NID_subject_key_identifier, "hash"}});
  return to_pem(authority.get(), key.get());
}

certified_key issue_certificate(const certified_key& authority, const std::vector<std::string>& hosts) {
  const auto issuer =
      own(PEM_read_bio_X509(reader_of(authority.certificate).get(), nullptr, nullptr, nullptr), X509_free);
  const auto issuer_key =
      own(PEM_read_bio_PrivateKey(reader_of(authority.key).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  std::string names = "DNS:localhost,IP:127.0.0.1";
  for (const std::string& host : hosts) {
    names += (is_ip_address(host) ? ",IP:" : ",DNS:") + host;
  }
  const auto key = new_key();
  const auto certificate = unsigned_certificate("touchline", key.get());
  sign(certificate.get(), issuer.get(), issuer_key.get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, names}});
  return to_pem(certificate.get(), key.get());
}

bool names_host(const std::string& certificate, const std::string& host) {
  const owned<X509> parsed(PEM_read_bio_X509(reader_of(certificate).get(), nullptr, nullptr, nullptr),
                           X509_free);
  return parsed && (is_ip_address(host) ? X509_check_ip_asc(parsed.get(), host.c_str(), 0)
                                        : X509_check_host(parsed.get(), host.c_str(), 0, 0, nullptr)) == 1;
}

std::string a_name_in(const std::string& certificate) {
  const auto parsed =
      own(PEM_read_bio_X509(reader_of(certificate).get(), nullptr, nullptr, nullptr), X509_free);
  std::array<char, 256> common{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(parsed.get()), NID_commonName, common.data(),
                            common.size());
  std::string name = common.data();
  const owned<GENERAL_NAMES> others(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(parsed.get(), NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  for (int each = 0; each < sk_GENERAL_NAME_num(others.get()); ++each) {
    if (const GENERAL_NAME* other = sk_GENERAL_NAME_value(others.get(), each); other->type == GEN_DNS) {
      name.assign(other->d.dNSName->data, other->d.dNSName->data + other->d.dNSName->length);
    }
  }
  const auto is_plain = [](char each) {
    return absl::ascii_isalnum(each) || each == '.' || each == '-' || each == '*';
  };
  return std::ranges::all_of(name, is_plain) ? name : "";
}

}  // namespace touchline::cluster
