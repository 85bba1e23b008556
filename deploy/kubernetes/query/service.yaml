apiVersion: v1
kind: Service
metadata:
  name: pagevec
spec:
  selector:
    app.kubernetes.io/name: pagevec
  ports:
    - name: http
      port: 7700
      targetPort: http
